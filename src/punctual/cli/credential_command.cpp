#include <fmt/format.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/live/provisioning/certificates_end.hpp"
#include "punctual/live/provisioning/consult.hpp"
#include "punctual/live/provisioning/original.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/live/provisioning/revoked_list.hpp"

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
        live::require_provisioned(state);
        if (revoke_) return revoke(state, words.front());
        live::learn_revoked(state);
        const auto rights = command_ ? net::Rights::commander : net::Rights::reader;
        fmt::print("{}\n", live::add_client(state, words.front(), rights).string());
        if (live::life_of_new_certificate(state) <= 0s) {
            fmt::print(stderr,
                       "Its certificate has expired, like all that this state folder knows of. Run `punctual renew "
                       "certificates` while the gateways run.\n");
        }
        return ExitStatus::ok;
    }

private:
    static ExitStatus revoke(const live::StateFolder& state, const std::string& name) {
        const bool known = live::revoke_client(state, name);
        live::keep_revoked_copy(state);
        if (const auto original = live::find_original(state)) {
            fmt::print(stderr,
                       "This counts in {} too. If it is a rehearsal, take the name out of {} now, and make the empty "
                       "file {}.\n",
                       original->root.string(), live::outside_copy(state, "revoked", ".txt").value().string(),
                       (state.root / live::drill_file).string());
        }
        const live::Confirmations gateways = live::spread_revoked(state);
        if (!gateways.by_majority) {
            fmt::print(
                stderr,
                "Not yet revoked: it takes a majority of the gateways, and {} did not confirm it. Run this again "
                "when they answer, or copy {} into their folders.\n",
                fmt::join(gateways.silent, ", "), (state.root / live::revoked_file).string());
            return ExitStatus::broken;
        }
        fmt::print("Revoked.\n");
        for (const std::string& gateway : gateways.silent) {
            fmt::print("{} has not confirmed it. If it runs cut off, it still obeys a commander that is connected.\n",
                       gateway);
        }
        if (known) return ExitStatus::ok;
        fmt::print(stderr, "But {} has no client of that name: check its spelling.\n", state.clients().string());
        return ExitStatus::broken;
    }

    LivePlantOptions plant_;
    bool command_ = false;
    bool revoke_ = false;
};

const Registration<CredentialCommand> credential_command{"credential", "Issue or revoke a client's credential"};

}  // namespace
}  // namespace punctual::cli
