#include "punctual/renewal/standing.hpp"

#include <fmt/format.h>

#include "punctual/live/provisioning/device_files.hpp"
#include "punctual/renewal/listening_calls.hpp"

namespace punctual::renewal {
namespace {

class Survey {
public:
    Survey(live::StateFolder state, GatewayPoll& gateways) : state_(std::move(state)), gateways_(gateways) {}

    void add_certificates(const Certificates& certificates) {
        std::vector<wire::Certificate> in_use = ask_air(state_);
        for (const auto& [gateway, answer] : answers_)
            std::ranges::copy(answer.folder.certificates, std::back_inserter(in_use));
        standing.lines.push_back("authority: " + until(authority_.expires));
        for (const auto& [folder, facts] : certificates.by_folder()) {
            std::string other;
            for (const wire::Certificate& used : in_use) {
                if (used.holder != facts.holder.name || used.serial == facts.serial) continue;
                const bool is_former = used.authority < facts.authority;
                other = fmt::format(", but it still uses one {}{}", until(used.expires),
                                    is_former ? ", from an earlier authority" : "");
                standing.needs_attention |= is_former;
            }
            standing.lines.push_back(
                fmt::format("{}: {}{}", folder.lexically_relative(state_.root).string(), until(facts.expires), other));
        }
    }

    void add_silent_gateways() {
        const std::set<std::string> silent = gateways_.silent(answers_);
        if (silent.empty()) return;
        standing.lines.push_back(fmt::format("No answer from {}: what is in use there is unknown.", some_of(silent)));
        standing.needs_attention |= !gateways_.is_majority_without(silent);
        for (const std::string& refusal : refusals_by(state_, silent)) complain(refusal);
    }

    void add_unfinished(OpenRenewal open) {
        const auto trusts_former = [&](const auto& gateway) {
            const net::Credential given{net::read_file(state_.gateway(gateway.first) / client::credential_file)};
            return net::trusts_former_authority(given) && gateway.second.folder.oldest_authority < authority_.authority;
        };
        if (open == OpenRenewal::after_theft) {
            unfinished("authority --stolen");
        } else if (open == OpenRenewal::planned || newest_authority(answers_) > authority_.authority ||
                   std::ranges::any_of(answers_, trusts_former)) {
            unfinished("authority");
        }
        if (live::StateKeys(state_).renewed.next) {
            unfinished("plant-key");
        } else if (live::devices_lack_keys(state_, gateways_.directory())) {
            complain("The devices' files in the state folder have retired keys: run `punctual apply`.");
        }
    }

    Standing standing;

private:
    std::string until(UtcTime expires) {
        const bool soon = expires < net::utc_now() + net::expiry_notice;
        standing.needs_attention |= soon;
        return fmt::format("until {}{}", net::date_of(expires), soon ? " (due)" : "");
    }
    void complain(std::string line) {
        standing.lines.push_back(std::move(line));
        standing.needs_attention = true;
    }
    void unfinished(std::string_view what) {
        complain(fmt::format("`punctual renew {}` is unfinished: run it again.", what));
    }

    live::StateFolder state_;
    GatewayPoll& gateways_;
    GatewayPoll::Answers answers_ = gateways_.ask();
    net::CertificateFacts authority_ = net::facts_of(net::Credential{net::read_file(state_.authority())});
};

}  // namespace

Standing standing_of(const live::StateFolder& state, GatewayPoll& gateways, const Certificates& certificates) {
    Survey survey(state, gateways);
    survey.add_certificates(certificates);
    survey.add_silent_gateways();
    survey.add_unfinished(certificates.open_renewal());
    return survey.standing;
}

}  // namespace punctual::renewal
