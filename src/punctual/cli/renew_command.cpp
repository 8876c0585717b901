#include <fmt/format.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/live/provisioning/original.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/renewal/certificates.hpp"
#include "punctual/renewal/keys.hpp"
#include "punctual/renewal/standing.hpp"

namespace punctual::cli {
namespace {

class RenewCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        plant_.declare(arguments, "WHAT",
                       "certificates, authority, hop-key or plant-key. Default: show how they stand");
        arguments.add("--days", days_, "How long new certificates hold").between(1, 3650);
        arguments.add("--watch", watch_s_, "Seconds to wait for the parts at each step").between(1, 3600);
        arguments.flag("--force", force_, "End the old authority or plant key even if some parts lack the new one");
        arguments.flag("--stolen", stolen_, "End the old authority at once, and send no credential over a link");
        arguments.footer("The loops keep running. Exit status 1 means that it is unfinished, and says what to do.");
    }

    ExitStatus run() override {
        const std::string what = fmt::to_string(fmt::join(plant_.words(), " "));
        if (!std::set<std::string>{"", "certificates", "authority", "hop-key", "plant-key"}.contains(what))
            throw BadInput("name one thing to renew: certificates, authority, hop-key or plant-key");
        if (stolen_ && what != "authority") throw BadInput("--stolen is for `punctual renew authority`");
        live::StateFolder state = plant_.state();
        live::require_provisioned(state);
        if (!what.empty() && what != "certificates") {
            live::refuse_undeclared_copy(state);
            state.renews_real_plant = true;
        }
        const net::Descriptor lock = live::lock_for_change(state);
        renewal::GatewayPoll gateways(state, from_seconds(watch_s_));
        renewal::Certificates certificates(state, gateways, scaled(24h, days_));
        if (what.empty()) return show(renewal::standing_of(state, gateways, certificates));
        try {
            what.ends_with("-key") ? renew(what, renewal::Keys(state, gateways)) : renew(what, certificates);
        } catch (const renewal::Unfinished& unfinished) {
            fmt::print(stderr, "Not finished: {}.\n", unfinished.what());
            return ExitStatus::broken;
        }
        return ExitStatus::ok;
    }

private:
    void renew(const std::string& what, renewal::Certificates& certificates) const {
        std::set<std::string> shut_out;
        if (what == "authority") {
            shut_out = certificates.renew_authority({.force = force_, .stolen = stolen_});
            fmt::print("The authority is renewed, and the gateways no longer trust the old one.\n");
        } else {
            certificates.renew();
        }
        fmt::print(
            "The certificates now hold until {}, and the gateways have theirs.\n"
            "If a client, the air or a devices' host runs from a copy of its folder, copy its new {} there.\n"
            "Run `punctual backup` now.\n",
            net::date_of(certificates.by_folder().begin()->second.expires), client::credential_file);
        name_shut_out(shut_out);
    }

    void renew(const std::string& what, renewal::Keys keys) const {
        if (what == "hop-key") {
            keys.renew_hop_key();
            return fmt::print("The hop key is renewed.\n");
        }
        const std::set<std::string> left_out = keys.renew_plant_key(force_);
        fmt::print(
            "The plant key, each device's key and the hop key are renewed.\n"
            "If devices run from copies of their files, copy those once more: they now lack the old keys.\n"
            "Run `punctual backup` now.\n");
        name_shut_out(left_out);
    }

    static ExitStatus show(const renewal::Standing& standing) {
        fmt::print("{}\n", fmt::join(standing.lines, "\n"));
        return standing.needs_attention ? ExitStatus::broken : ExitStatus::ok;
    }

    static void name_shut_out(const std::set<std::string>& parts) {
        if (!parts.empty()) fmt::print("Shut out until they have their files: {}.\n", renewal::some_of(parts));
    }

    LivePlantOptions plant_;
    double days_ = net::certificate_life.count();
    double watch_s_ = 60;
    bool force_ = false;
    bool stolen_ = false;
};

const Registration<RenewCommand> renew_command{"renew", "Renew certificates and keys while the plant runs"};

}  // namespace
}  // namespace punctual::cli
