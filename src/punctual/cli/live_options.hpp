#pragma once

#include "punctual/cli/arguments.hpp"
#include "punctual/client/access.hpp"
#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::cli {

/// [PLANT] WORDS... [--state DIR] [--access DIR]: how a command finds a live plant. PUNCTUAL_STATE and PUNCTUAL_ACCESS
/// stand in for the options, but never lead to another plant than the command line names.
class LivePlantOptions {
public:
    enum class Use : std::uint8_t { reading, commanding };

    /// `name` and `help` describe the positional arguments that follow the optional PLANT.
    void declare(Arguments& arguments, const std::string& name, const std::string& help);
    void declare_access(Arguments& arguments);
    /// These two are for a command that declares its own positional arguments.
    void declare_state(Arguments& arguments);
    void choose_plant(const std::filesystem::path& folder) { words_ = {folder}; }
    /// For a client that takes no words: [PLANT] [--state DIR] [--access DIR].
    void declare_alone(Arguments& arguments);

    /// The positional arguments, without the PLANT.
    [[nodiscard]] std::vector<std::string> words() const;
    [[nodiscard]] std::optional<std::filesystem::path> plant() const;
    /// Whether --state or --access was given.
    [[nodiscard]] bool has_options() const { return state_ || access_; }
    /// For a command that needs the plant's keys. A client's folder leads to them only while it lies among them.
    [[nodiscard]] live::StateFolder state() const;
    [[nodiscard]] client::Access access(Use use) const;

private:
    [[nodiscard]] bool names_plant() const;
    /// `advice` is the end of the error if there is none.
    [[nodiscard]] live::StateFolder find_state(std::string_view advice) const;

    std::optional<std::filesystem::path> plant_;
    std::vector<std::string> words_;
    std::optional<std::filesystem::path> state_;
    std::optional<std::filesystem::path> access_;
};

/// Throws BadInput, which names `option`.
std::optional<net::Endpoint> endpoint_option(const std::string& option, const std::optional<std::string>& text);

}  // namespace punctual::cli
