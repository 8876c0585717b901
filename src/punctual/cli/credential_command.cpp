#include <fmt/core.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/live/provision.hpp"
#include "punctual/live/revoked_list.hpp"

namespace punctual::cli {
namespace {

class CredentialCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments, "NAME", "The client's name, which the history keeps with its commands");
        arguments.flag("--command", command_, "Let it command valves and change the plant, as well as read");
        arguments.flag("--revoke", revoke_, "Turn this client away from now on");
        arguments.footer("Prints the client's folder. Copy it to the client's machine, and name it with --access.");
    }

    ExitStatus run() override {
        const auto words = plant_.words();
        if (words.size() != 1) throw BadInput("give one name: punctual credential [PLANT] NAME");
        const live::StateFolder state = plant_.state();
        if (revoke_) {
            const bool known = live::revoke_client(state, words.front());
            fmt::print(
                "Revoked. If the gateways run elsewhere, copy {} into their folders. One that runs tells those that it "
                "reaches.\n",
                (state.root / live::revoked_file).string());
            live::keep_revoked_copy(state);
            if (!known) {
                fmt::print(stderr, "But {} has no client of that name: check its spelling.\n",
                           state.clients().string());
                return ExitStatus::broken;
            }
        } else {
            const auto rights = command_ ? net::Rights::commander : net::Rights::reader;
            fmt::print("{}\n", live::add_client(state, words.front(), rights).string());
        }
        return ExitStatus::ok;
    }

private:
    LivePlantOptions plant_;
    bool command_ = false;
    bool revoke_ = false;
};

const Registration<CredentialCommand> registration{"credential", "Issue or revoke a client's credential"};

}  // namespace
}  // namespace punctual::cli
