#include <fmt/format.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/live/provisioning/provision.hpp"
#include "punctual/renewal/certificates.hpp"
#include "punctual/renewal/keys.hpp"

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
        const live::StateFolder state = plant_.state();
        live::require_provisioned(state);
        const net::Descriptor lock = live::lock_for_change(state);
        renewal::GatewayPoll gateways(state, from_seconds(watch_s_));
        renewal::Certificates certificates(state, gateways, scaled(24h, days_));
        if (what.empty()) return show(state, gateways, certificates);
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
        using enum renewal::Certificates::Retirement;
        if (what == "authority") {
            certificates.renew_authority(stolen_ ? at_once : force_ ? after_waiting : when_unused);
            fmt::print("The authority is renewed, and the gateways no longer trust the old one.\n");
        } else {
            certificates.renew();
        }
        fmt::print(
            "The certificates now hold until {}, and the gateways have theirs.\n"
            "If a client, the air or a devices' host runs from a copy of its folder, copy its new {} there.\n"
            "Back up the state folder.\n",
            net::date_of(certificates.by_folder().begin()->second.expires), client::credential_file);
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
            "Back up the state folder.\n");
        if (!left_out.empty()) fmt::print("Shut out until they have their files: {}.\n", renewal::some_of(left_out));
    }

    static ExitStatus show(const live::StateFolder& state, renewal::GatewayPoll& gateways,
                           const renewal::Certificates& certificates) {
        std::multimap<std::string, wire::Certificate> in_use;
        for (const auto& [gateway, answer] : gateways.ask()) {
            for (const wire::Certificate& certificate : answer.folder.certificates)
                in_use.emplace(certificate.holder, certificate);
        }
        bool is_due = false;
        const auto until = [&](UtcTime expires) {
            const bool soon = expires < net::utc_now() + net::expiry_notice;
            is_due |= soon;
            return fmt::format("until {}{}", net::date_of(expires), soon ? " (due)" : "");
        };
        const net::Credential authority{net::read_file(state.authority())};
        fmt::print("authority: {}\n", until(net::facts_of(authority).expires));
        for (const auto& [folder, facts] : certificates.by_folder()) {
            std::string other;
            for (auto [used, end] = in_use.equal_range(facts.holder.name); used != end; ++used) {
                if (used->second.serial != facts.serial)
                    other = ", but it still uses one " + until(used->second.expires);
            }
            fmt::print("{}: {}{}\n", folder.lexically_relative(state.root).string(), until(facts.expires), other);
        }
        const auto unfinished = [&](bool is_open, std::string_view what) {
            if (is_open) fmt::print("`punctual renew {}` is unfinished: run it again.\n", what);
            is_due |= is_open;
        };
        const auto trusts_former = [&](const auto& gateway) {
            return net::trusts_former_authority(
                {net::read_file(state.gateway(gateway.first) / client::credential_file)});
        };
        unfinished(net::trusts_former_authority(authority) || std::ranges::any_of(gateways.requests(), trusts_former),
                   "authority");
        unfinished(live::StateKeys(state).renewed.next.has_value(), "plant-key");
        return is_due ? ExitStatus::broken : ExitStatus::ok;
    }

    LivePlantOptions plant_;
    double days_ = net::certificate_life.count();
    double watch_s_ = 60;
    bool force_ = false;
    bool stolen_ = false;
};

const Registration<RenewCommand> registration{"renew", "Renew certificates and keys while the plant runs"};

}  // namespace
}  // namespace punctual::cli
