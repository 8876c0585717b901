#include "punctual/live/provisioning/running_elsewhere.hpp"

#include <fmt/format.h>

#include <list>
#include <thread>

#include "punctual/live/provisioning/administrator.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::live {
namespace {

constexpr Duration time_to_answer = 3s;
/// The parts of a run that was killed outlive it by less than this.
constexpr Duration time_to_stop_answering = 1s;
/// A run whose gateways are silent for longer is taken to have none.
constexpr Duration time_to_start_or_stop = 10s;

std::string first_answer(client::Access access, const std::vector<client::Addresses>& places,
                         const std::set<std::string>& expected) {
    net::Loop loop;
    std::list<net::Connector> connectors;
    std::list<std::unique_ptr<net::Pending>> calls;
    std::size_t failed = 0;
    std::string answer;
    for (const client::Addresses& addresses : places) {
        access.addresses = addresses;
        for (const auto& [name, endpoint] : addresses.gateways) {
            if (expected.contains(name)) continue;
            const auto on_answer = [&, at = fmt::format("{} answers at {}", name, to_string(endpoint))](
                                       std::unique_ptr<net::Link> link, const std::string& /*failure*/) {
                link ? void(answer = at) : void(++failed);
            };
            connectors.push_back(gateway_connector(loop, access, name));
            calls.push_back(connectors.back()(on_answer));
        }
    }
    loop.run_until([&] { return !answer.empty() || failed == calls.size(); }, time_to_answer);
    return answer;
}

}  // namespace

std::string answering_gateway(const StateFolder& state, std::vector<client::Addresses> other,
                              const std::set<std::string>& expected) {
    if (!exists(state.authority())) return {};
    const client::Access access = access_with_authority(state);
    other.push_back(access.addresses);
    if (first_answer(access, other, expected).empty()) return {};
    std::this_thread::sleep_for(time_to_stop_answering);
    return first_answer(access, other, expected);
}

bool goes_on_running(const StateFolder& state) {
    const net::MachineTime end = net::machine_now() + time_to_start_or_stop;
    while (is_running(state) && answering_gateway(state).empty() && net::machine_now() < end)
        std::this_thread::sleep_for(100ms);
    return is_running(state);
}

}  // namespace punctual::live
