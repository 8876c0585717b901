#pragma once

#include <filesystem>
#include <set>

#include "punctual/bridge/last_values.hpp"
#include "punctual/bridge/modbus_server.hpp"
#include "punctual/client/controller_client.hpp"

namespace punctual::bridge {

/// Serves a live plant's registers while `loop` runs.
class ModbusBridge {
public:
    /// Returns once the gateways have answered and it listens. Throws as `connect`, `read_map` and ModbusServer do.
    ModbusBridge(net::Loop& loop, const client::Access& access, const net::Endpoint& endpoint,
                 const ModbusOptions& options, const std::optional<std::filesystem::path>& map_file);
    /// For a planned exit.
    void finish();

    [[nodiscard]] const client::ControllerClient& plant() const { return plant_; }

private:
    Refusal pass_to_loop(ModbusRequest& request, const std::stop_token& stop);
    /// Nothing if it has to be asked again shortly.
    std::optional<Refusal> answer(ModbusRequest& request);
    void report_refused_writes();

    net::Loop& loop_;
    std::optional<net::AddressRanges> writers_;  ///< Nothing for a read-only server.
    std::set<std::string> refused_callers_;      ///< Since the last report.
    /// With writes it is the plant's controller, so the history gets its marks of the sensors too.
    client::ControllerClient plant_;
    std::optional<RegisterBank> bank_;
    std::optional<LastValues> last_values_;
    std::optional<net::Ticker> upkeep_;
    std::optional<ModbusServer> server_;
};

}  // namespace punctual::bridge
