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
      plant_(loop, access, {.role = options.allow_writes ? ControllerRole::primary : ControllerRole::observer}) {
    plant_.connect();
    plant_.subscribe(*this);
    bank_.emplace(plant_, options, map_file ? layout_in(*map_file, plant_.directory(), options) : nullptr);
    last_values_.emplace(plant_, bank_->image(), options.allow_writes, net::utc_now());
    upkeep_.emplace(loop, 250ms, [this] {
        bank_->release_idle_valves();
        last_values_->poll();
    });
    loop.run_until([this] { return last_values_->done(); }, wait_for_history);
    // Each look wakes a thread, and only a write needs its time.
    server_.emplace(
        endpoint, options.allow_writes ? 10ms : 100ms,
        [this](ModbusRequest& request, const std::stop_token& stop) { return pass_to_loop(request, stop); });
}

void ModbusBridge::finish() {
    server_.reset();
    plant_.finish();
}

Refusal ModbusBridge::pass_to_loop(ModbusRequest& request, const std::stop_token& stop) {
    using Reply = std::pair<Refusal, ModbusRequest>;
    const auto task = std::make_shared<std::packaged_task<Reply()>>([this, copy = request]() mutable {
        const Refusal refusal = answer(copy);
        return Reply{refusal, std::move(copy)};
    });
    std::future<Reply> reply = task->get_future();
    loop_.post([task] { (*task)(); });
    while (reply.wait_for(20ms) != std::future_status::ready) {
        if (stop.stop_requested()) return Refusal::device_failure;
    }
    Reply done = reply.get();
    request = std::move(done.second);
    return done.first;
}

Refusal ModbusBridge::answer(ModbusRequest& request) {
    if (!bank_->layout().has_function(request.function)) return Refusal::illegal_function;
    // This process may have been stopped for a while. Marks that have fallen due come before any answer.
    const auto catch_up = [this] { plant_.at_once([](Instant /*now*/) {}); };
    catch_up();
    if (!request.writes) return bank_->read(request.first, request.words);
    unsent_ = false;
    const Refusal refusal = bank_->write(request.first, request.words, request.reception);
    // A command that can't be sent ends at once, but the controller says so only at its next turn.
    catch_up();
    return unsent_ ? Refusal::path_unavailable : refusal;
}

void ModbusBridge::on_command_result(const CommandResult& result) {
    if (result.outcome == CommandOutcome::not_sent) unsent_ = true;
}

}  // namespace punctual::bridge
