#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "punctual/core/random.hpp"
#include "punctual/mesh/device.hpp"
#include "punctual/mesh/plan/timing.hpp"
#include "punctual/mesh/root.hpp"

// What the mesh's tests put around it: a flash, and listeners that write everything down.
namespace punctual::mesh {

inline constexpr Key plant_key{7, 1, 8};
inline constexpr Address gateway_address{1};
inline constexpr Address device_address{2};
inline constexpr Instant start{1000s};

inline constexpr FlowSpec sensor_flow{
    .id = FlowId{3}, .device = device_address, .period = 250ms, .min_period = 250ms, .deadline = 250ms, .q = 0.95};
inline constexpr FlowSpec valve_flow{.id = FlowId{4},
                                     .device = device_address,
                                     .direction = Direction::down,
                                     .period = 250ms,
                                     .min_period = 100ms,
                                     .deadline = 250ms,
                                     .q = 0.99,
                                     .priority = 0};

inline DeviceKeys keys_of(Address address) { return derive_keys(plant_key, address, 0); }

inline Payload numbered(std::uint64_t value) {
    Payload payload;
    put_uint(payload, value, 5);
    return payload;
}

struct Flash final : BootCounter {
    [[nodiscard]] std::uint64_t read() const override { return value; }
    void write(std::uint64_t written) override {
        value = written;
        ++writes;
    }
    [[nodiscard]] std::uint64_t read_note() const override { return note; }
    void write_note(std::uint64_t written) override {
        note = written;
        ++writes;
    }
    [[nodiscard]] Serial read_fence(FlowId flow) const override { return fences.contains(flow) ? fences.at(flow) : 0; }
    void write_fence(FlowId flow, Serial serial) override {
        if (before_fence) before_fence();
        ++writes;
        fences[flow] = serial;
    }
    bool write_fence_soon(FlowId flow, Serial serial) override {
        return !is_busy && BootCounter::write_fence_soon(flow, serial);
    }
    [[nodiscard]] std::uint64_t read_valve_note(FlowId flow) const override {
        return valve_notes.contains(flow) ? valve_notes.at(flow) : 0;
    }
    void write_valve_note(FlowId flow, std::uint64_t written) override {
        valve_notes[flow] = written;
        ++valve_note_writes;
    }

    bool is_busy = false;
    std::function<void()> before_fence;
    std::map<FlowId, Serial> fences;
    std::uint64_t value = 0;
    std::uint64_t note = 0;
    int writes = 0;
    std::map<FlowId, std::uint64_t> valve_notes;
    int valve_note_writes = 0;
};

struct Drops final : DropSink {
    void on_drop(FlowId flow, DropReason reason) override {
        flows.push_back(flow);
        reasons.push_back(reason);
    }
    [[nodiscard]] auto count(DropReason reason) const { return std::ranges::count(reasons, reason); }

    std::vector<FlowId> flows;
    std::vector<DropReason> reasons;
};

struct GatewayLog final : RootListener {
    void on_arrival(Instant /*now*/, const Arrival& arrival) override { arrivals.push_back(arrival); }
    void on_bare_receipts(Instant now, const BareReceipts& bare) override {
        const auto whole = bare.completed([&](FlowId flow, Serial serial) {
            const auto found = commands.find({flow, serial});
            return found != commands.end() ? &found->second : nullptr;
        });
        for (const Arrival& receipt : whole.value_or(std::vector<Arrival>{})) on_arrival(now, receipt);
    }
    void on_proof(Instant /*now*/, const Proof& proof) override { proofs.push_back(proof); }
    void on_fail_safes(Instant /*now*/, const std::vector<FailSafeEvidence>& actions) override {
        fail_safe_reports.push_back(actions);
    }
    void on_route_down(Instant /*now*/, FlowId /*flow*/, const std::optional<PathReport>& /*path*/,
                       Duration /*cost*/) override {}
    void on_serial_news(FlowId /*flow*/, Serial serial) override { serial_news.push_back(serial); }

    std::map<std::pair<FlowId, Serial>, Payload> commands;  ///< Those whose bare receipts it can complete.
    std::vector<Arrival> arrivals;
    std::vector<Proof> proofs;
    std::vector<std::vector<FailSafeEvidence>> fail_safe_reports;
    std::vector<Serial> serial_news;
};

inline Directory directory_of(const std::vector<FlowSpec>& flows, std::uint32_t hardware = 0) {
    Directory directory{.devices = {{.address = device_address, .hardware = hardware}}};
    for (const FlowSpec& flow : flows) directory.flows.push_back({.spec = flow});
    return directory;
}

}  // namespace punctual::mesh
