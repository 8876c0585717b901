#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/live/gateway/restart.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::cli {
namespace {

namespace fs = std::filesystem;

class RestartCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments, "GATEWAY", "Gateways' names or folders. Default: all that run on this machine");
        declare_json(arguments, json_);
        arguments.footer(
            "Each becomes the program that is now installed, and keeps its process id and its options.\n"
            "Exit status 1 means that one did not keep its place in the mesh. Those after it are left alone.");
    }

    ExitStatus run() override {
        for (const fs::path& folder : folders()) {
            const live::RestartOutcome outcome = live::restart_gateway(folder);
            const std::string name = fs::canonical(folder).filename();
            const nlohmann::json line{{"gateway", name}, {"kept_place", outcome.kept_place}, {"text", outcome.text}};
            fmt::print("{}\n", json_ ? line.dump() : name + ": " + outcome.text);
            std::fflush(stdout);
            if (!outcome.kept_place) return ExitStatus::broken;
        }
        return ExitStatus::ok;
    }

private:
    [[nodiscard]] std::vector<fs::path> folders() const {
        std::vector<fs::path> chosen;
        for (const std::string& word : plant_.words()) {
            const bool is_folder = fs::exists(fs::path(word) / live::gateway_setup_file);
            chosen.push_back(is_folder ? fs::path(word) : plant_.state().gateway(word));
            if (!fs::exists(chosen.back() / live::gateway_setup_file)) {
                throw BadInput(fmt::format("{} is neither a gateway's folder nor one in {}", shown(word),
                                           plant_.state().gateways().string()));
            }
        }
        if (!chosen.empty()) return chosen;
        std::error_code none;
        const std::set<fs::path> all{fs::directory_iterator(plant_.state().gateways(), none), {}};
        std::ranges::copy_if(all, std::back_inserter(chosen), live::gateway_runs);
        if (chosen.empty())
            throw BadInput("none of this plant's gateways runs from its state folder: name a gateway's folder");
        return chosen;
    }

    LivePlantOptions plant_;
    bool json_ = false;
};

const Registration<RestartCommand> restart_command{"restart", "Restart gateways one at a time, without losing a loop"};

}  // namespace
}  // namespace punctual::cli
