#pragma once

#include "punctual/cli/arguments.hpp"
#include "punctual/client/complex_client.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::cli {

struct LiveArea;

/// [PLANT] WORDS... [--state DIR] [--access DIR]: how a command finds a live plant. PUNCTUAL_STATE and PUNCTUAL_ACCESS
/// stand in for the options, but never lead to another plant than the command line names.
class LivePlantOptions {
public:
    /// A command that changes anything is `commanding`.
    enum class Use : std::uint8_t { reading, commanding };

    /// `name` and `help` describe the positional arguments that follow the optional PLANT.
    void declare(Arguments& arguments, const std::string& name, const std::string& help);
    void declare_access(Arguments& arguments);
    /// These two are for a command that declares its own positional arguments.
    void declare_state(Arguments& arguments);
    void choose_plant(const std::filesystem::path& folder) {
        words_ = {folder};
        names_plant_.reset();
    }
    void choose_words(std::vector<std::string> words) {
        plant_ = plant();
        words_ = std::move(words);
        names_plant_ = false;
    }
    /// For a client that takes no words: [PLANT] [--state DIR] [--access DIR].
    void declare_alone(Arguments& arguments);

    /// The positional arguments, without the PLANT.
    [[nodiscard]] std::vector<std::string> words() const;
    [[nodiscard]] std::optional<std::filesystem::path> plant() const;
    /// Whether --state or --access was given.
    [[nodiscard]] bool has_options() const { return state_ || access_; }
    /// False if `state` is merely that of the one plant that runs here.
    [[nodiscard]] bool is_named() const { return plant() || named_state(); }
    /// For a command that needs the plant's keys. A client's folder leads to them only while it lies among them.
    [[nodiscard]] live::StateFolder state(Use use = Use::commanding) const;
    [[nodiscard]] client::Access access(Use use) const;

    /// The complex that PLANT, the options or their variables name, if they do. The three calls above refuse one.
    [[nodiscard]] std::optional<Complex> complex() const;
    /// Each area of the complex, as if the command line had named that plant alone, with the same words.
    /// None for a plant.
    [[nodiscard]] std::vector<LiveArea> areas() const;
    /// Empty unless these options are one of the `areas`.
    [[nodiscard]] const std::string& area() const { return area_; }
    /// The complex's own state folder, if one is named.
    [[nodiscard]] std::optional<std::filesystem::path> named_state() const { return state_ ? state_ : usual_state_; }

private:
    static std::optional<std::filesystem::path> from_environment(const char* variable);
    [[nodiscard]] bool names_plant() const;
    /// `advice` is the end of the error if there is none.
    [[nodiscard]] live::StateFolder find_state(Use use, std::string_view advice) const;

    std::optional<std::filesystem::path> plant_;
    std::string area_;
    mutable std::optional<bool> names_plant_;  ///< Settled once, since a command may make the folder that it is given.
    bool takes_access_ = false;  ///< Otherwise the command needs keys, and no client's folder says which areas it has.
    std::vector<std::string> words_;
    std::optional<std::filesystem::path> state_;
    std::optional<std::filesystem::path> access_;
    std::optional<std::filesystem::path> usual_state_ = from_environment("PUNCTUAL_STATE");
    std::optional<std::filesystem::path> usual_access_ = from_environment("PUNCTUAL_ACCESS");
};

struct LiveArea {
    std::string name;
    LivePlantOptions plant;

    /// As `LivePlantOptions::access`, with the area's name in any error.
    [[nodiscard]] client::AreaAccess access(LivePlantOptions::Use use) const;
};

std::vector<std::string_view> names_of_areas(const std::vector<LiveArea>& areas);
/// The access to each area that `names` may be in: all of them, unless every name has the form AREA:NAME.
/// An area whose folder can't be used is named on standard error, and gets no gateways, like one that never answers.
/// Throws BadInput if that is so of all.
std::vector<client::AreaAccess> access_for(const std::vector<LiveArea>& areas, const std::vector<std::string>& names,
                                           LivePlantOptions::Use use);

/// Throws BadInput, which names `option`.
std::optional<net::Endpoint> endpoint_option(const std::string& option, const std::optional<std::string>& text);

}  // namespace punctual::cli
