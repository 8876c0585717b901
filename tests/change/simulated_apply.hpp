#pragma once

#include <fmt/format.h>

#include "punctual/change/gateway_steps.hpp"
#include "punctual/core/membership.hpp"
#include "punctual/plant/numbering.hpp"
#include "punctual/sim/simulation.hpp"

namespace punctual::change {

/// Plays `punctual apply` in a simulation. Only a new gateway gets a folder: all others keep their first lists.
class SimulatedApply final : private WireHost {
public:
    SimulatedApply(sim::Simulation& simulation, const DeviceIndexes& first_gateways)
        : simulation_(simulation),
          port_(simulation.network().add_port(
              simulation.add_controller({.name = "apply", .role = ControllerRole::observer}),
              {.name = "administrator", .administrator = true})),
          numbering_(renumber(rows_with(names_of(first_gateways)), {})) {
        port_.open(*this);
        look();
    }

    /// Goes on until the plant has these gateways, or until the next call. None stops it.
    void want(const DeviceIndexes& gateways) {
        wanted_ = names_of(gateways);
        finished_at.reset();
    }
    void put_in_force(const Directory& rows) {
        numbering_ = renumber(rows, numbering_);
        for (const auto& [link, gateway] : links_) send(link);
    }
    [[nodiscard]] const Directory& lists() const { return numbering_.directory; }
    [[nodiscard]] sim::Network::Port& port() const { return port_; }

    Reports reports;
    std::function<void(const GatewayStep&)> on_step = [](const GatewayStep& /*step*/) {};
    /// It stands still before a step that this refuses, as if it had been killed there.
    std::function<bool(const GatewayStep&)> may_take = [](const GatewayStep& /*step*/) { return true; };
    std::optional<Duration> finished_at;
    std::vector<std::string> stranded;
    std::string log;

private:
    [[nodiscard]] std::set<std::string> names_of(const DeviceIndexes& gateways) const {
        std::set<std::string> names;
        for (const std::size_t gateway : gateways) names.insert(simulation_.gateway(gateway).name());
        return names;
    }

    [[nodiscard]] Directory rows_with(const std::set<std::string>& gateways) const {
        Directory rows = simulation_.plant().directory;
        std::erase_if(rows.devices, [&](const DeviceEntry& node) {
            return node.role == Role::gateway && !gateways.contains(node.name);
        });
        return rows;
    }

    void say(const std::string& text) {
        if (std::exchange(said_, text) != text)
            log += fmt::format("{:.2f} s: {}\n", in_seconds(simulation_.now()), text);
    }

    void look() {
        simulation_.at(simulation_.now() + 50ms, [this] { look(); });
        if (wanted_.empty() || finished_at) return;
        const NextStep next = next_step(lists(), wanted_, reports);
        if (const auto* step = std::get_if<GatewayStep>(&next)) return may_take(*step) ? take(*step) : void();
        if (const auto* waiting = std::get_if<Waiting>(&next)) return say("waiting for " + waiting->reason);
        if (const auto* refusal = std::get_if<Stranded>(&next)) {
            stranded = refusal->devices;
            wanted_.insert(refusal->gateway);
            return say("stranded: " + stranded.front());
        }
        say("finished");
        finished_at = simulation_.now().time_since_epoch();
    }

    void take(const GatewayStep& step) {
        std::set<std::string> gateways = gateway_names(lists());
        const bool is_added = gateways.insert(step.gateway).second;
        if (!step.is_listed) gateways.erase(step.gateway);
        Directory rows = rows_with(gateways);
        rows.membership = after(step, lists(), "");
        put_in_force(rows);
        for (const std::size_t gateway : simulation_.gateways()) {
            if (is_added && simulation_.gateway(gateway).name() == step.gateway)
                simulation_.gateway(gateway).provision(lists());
        }
        say(in_words(step));
        on_step(step);
    }

    void send(LinkId link) {
        Buffer bytes;
        port_.send(link, encode_message<wire::FromAdministrator>(bytes, wire::DirectoryUpdate{lists()}));
    }
    void on_link_up(Instant /*now*/, LinkId link, const Peer& peer) override {
        std::erase_if(links_, [&](const auto& old) { return old.second == peer.name; });
        links_[link] = peer.name;
        send(link);
    }
    void on_link_message(Instant /*now*/, LinkId link, ByteView message) override {
        if (!links_.contains(link)) return;
        reports[links_.at(link)] = std::get<wire::ListsSaved>(decode_message<wire::ToAdministrator>(message).value());
    }
    void on_link_down(Instant /*now*/, LinkId link) override {
        if (const auto gone = links_.extract(link)) reports.erase(gone.mapped());
    }

    sim::Simulation& simulation_;
    sim::Network::Port& port_;
    Numbering numbering_;
    std::set<std::string> wanted_;
    std::map<LinkId, std::string> links_;
    std::string said_;
};

}  // namespace punctual::change
