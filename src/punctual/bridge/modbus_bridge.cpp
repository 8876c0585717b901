#include "punctual/bridge/modbus_bridge.hpp"

#include <fmt/format.h>

#include <future>

#include "punctual/bridge/map_file.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::bridge {
namespace {

/// How long the port stays shut so that the first answer has the last values. No controller can command any sooner.
constexpr Duration wait_for_history = 1s;

/// How often a write that waits for its valve is tried again.
constexpr Duration write_poll = 1ms;

std::unique_ptr<RegisterLayout> layout_in(const std::filesystem::path& file, const Directory& directory,
                                          const ModbusOptions& options) {
    return std::make_unique<UserLayout>(read_map(file, directory, options), [file](const MapRow& row) {
        host::log_line(fmt::format("{}:{}: {} has been removed or has other values now, so this row has no value",
                                   file.string(), row.line, shown(row.flow)));
    });
}

}  // namespace

ModbusBridge::ModbusBridge(net::Loop& loop, const client::Access& access, const net::Endpoint& endpoint,
                           const ModbusOptions& options, const std::optional<std::filesystem::path>& map_file)
    : loop_(loop),
      writers_(options.allow_writes ? std::optional(options.writers) : std::nullopt),
      plant_(loop, access,
             {.role = options.allow_writes ? ControllerRole::primary : ControllerRole::observer,
              .prompt_receipts = true,
              .defers_sensors = true}) {
    plant_.connect();
    bank_.emplace(plant_, options, map_file ? layout_in(*map_file, plant_.directory(), options) : nullptr);
    last_values_.emplace(plant_, bank_->image(), options.allow_writes,
                         std::bind_front(&client::ControllerClient::ask_last_arrivals, &plant_),
                         std::bind_front(&client::ControllerClient::history_from, &plant_));
    upkeep_.emplace(loop, 250ms, [this] {
        bank_->release_idle_valves();
        last_values_->poll();
        report_refused_writes();
    });
    loop.run_until([this] { return last_values_->done(); }, wait_for_history);
    // Each look wakes a thread, and only a write needs its time.
    server_.emplace(
        endpoint, options.allow_writes ? 10ms : 100ms,
        [this](ModbusRequest& request, const std::stop_token& stop) { return pass_to_loop(request, stop); });
}

void ModbusBridge::finish() {
    server_.reset();
    report_refused_writes();
    plant_.finish();
}

Refusal ModbusBridge::pass_to_loop(ModbusRequest& request, const std::stop_token& stop) {
    using Reply = std::pair<std::optional<Refusal>, ModbusRequest>;
    for (;; std::this_thread::sleep_for(write_poll)) {
        const auto task = std::make_shared<std::packaged_task<Reply()>>([this, copy = request]() mutable {
            const std::optional<Refusal> refusal = answer(copy);
            return Reply{refusal, std::move(copy)};
        });
        std::future<Reply> reply = task->get_future();
        loop_.post([task] { (*task)(); });
        while (reply.wait_for(20ms) != std::future_status::ready) {
            if (stop.stop_requested()) return Refusal::device_failure;
        }
        std::optional<Refusal> refusal;
        std::tie(refusal, request) = reply.get();
        if (refusal) return *refusal;
    }
}

// Anyone may call, so the gateways hear of it only a few times a second.
void ModbusBridge::report_refused_writes() {
    for (const std::string& caller : std::exchange(refused_callers_, {}))
        plant_.report_refusal(fmt::format("{} may not write through this Modbus server", caller));
}

std::optional<Refusal> ModbusBridge::answer(ModbusRequest& request) {
    if (request.writes && !(writers_ && writers_->has(request.reception.caller))) {
        refused_callers_.insert(request.reception.caller);
        return Refusal::illegal_function;
    }
    if (!bank_->layout().has_function(request.function)) return Refusal::illegal_function;
    std::optional<Refusal> refusal;
    // Marks that have fallen due come first. Time then stands still, so a valve that is found reachable gets its
    // command.
    plant_.at_once([&](Instant /*now*/) {
        refusal = request.writes ? bank_->write(request.first, request.words, request.reception)
                                 : bank_->read(request.first, request.words);
    });
    return refusal;
}

}  // namespace punctual::bridge
