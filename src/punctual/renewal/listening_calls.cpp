#include "punctual/renewal/listening_calls.hpp"

#include <algorithm>
#include <list>

#include "punctual/live/provisioning/administrator.hpp"

namespace punctual::renewal {
namespace {

/// For a machine that is off or frozen.
constexpr Duration patience = 2s;

/// Waits for the other end's first message.
struct Call {
    explicit Call(const net::Connector& connect)
        : attempt(connect([this](std::unique_ptr<net::Link> made, const std::string& reason) {
              link = std::move(made);
              if (!link) return void(failure = reason);
              link->start({[this](ByteView bytes) { message.emplace(bytes.begin(), bytes.end()); },
                           [this](const std::string& why) { failure = why; }});
          })) {}

    [[nodiscard]] bool has_ended() const { return message || failure; }

    std::optional<Buffer> message;
    std::optional<std::string> failure;
    std::unique_ptr<net::Link> link;
    std::unique_ptr<net::Pending> attempt;
};

}  // namespace

std::set<std::string> refusals_by(const live::StateFolder& state, const std::set<std::string>& gateways) {
    const client::Access access = live::access_with_authority(state);
    net::Loop loop;
    std::list<Call> calls;
    for (const auto& [gateway, endpoint] : access.addresses.gateways) {
        if (gateways.contains(gateway)) calls.emplace_back(client::gateway_connector(loop, access, gateway));
    }
    loop.run_until([&] { return std::ranges::all_of(calls, &Call::has_ended); }, patience);
    std::set<std::string> reasons;
    for (const Call& call : calls) {
        if (call.failure && net::blames_a_certificate(*call.failure)) reasons.insert(*call.failure);
    }
    return reasons;
}

std::vector<wire::Certificate> ask_air(const live::StateFolder& state) {
    net::Loop loop;
    Call call(client::air_connector(loop, live::access_with_authority(state)));
    loop.run_until([&] { return call.has_ended(); }, patience);
    const auto message = decode_message<wire::ToAdministrator>(view(call.message.value_or(Buffer{})));
    const auto* answer = message ? std::get_if<wire::RenewalState>(&*message) : nullptr;
    return answer != nullptr ? answer->folder.certificates : std::vector<wire::Certificate>{};
}

}  // namespace punctual::renewal
