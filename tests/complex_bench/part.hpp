#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "complex_load/plant.hpp"
#include "punctual/host/host_clock.hpp"

namespace punctual::complex_bench {

using Json = nlohmann::json;
using namespace complex_load;

/// One process of a run. tools/bench_complex/layout.py describes its orders.
struct Part {
    Json orders;
    /// The run's 0 on this machine's clock. No figure rests on machines' clocks agreeing better than to a tenth of a
    /// second.
    net::MachineTime zero;

    [[nodiscard]] Duration span(const char* key) const { return from_seconds(orders.at(key).get<double>()); }
    [[nodiscard]] net::MachineTime when(const char* key) const { return zero + span(key); }
    [[nodiscard]] Instant start() const { return host::machine_clock().at(zero); }
    [[nodiscard]] std::filesystem::path path(const char* key) const { return orders.at(key).get<std::string>(); }
    [[nodiscard]] Alarm alarm(const Json& area) const { return {span("alarm_s"), area.at("alarm_sensors")}; }
};

/// Each returns its report once the run is over.
Json run_gateway(const Part& part);
Json run_client(const Part& part);

}  // namespace punctual::complex_bench
