#include "punctual/bridge/modbus_bridge.hpp"

#include <future>

namespace punctual::bridge {

ModbusBridge::ModbusBridge(net::Loop& loop, const client::Access& access, const net::Endpoint& endpoint,
                           const ModbusOptions& options)
    : loop_(loop),
      plant_(loop, access, {.role = options.allow_writes ? ControllerRole::primary : ControllerRole::observer}) {
    plant_.connect();
    plant_.subscribe(*this);
    bank_.emplace(plant_, options);
    releases_.emplace(loop, 250ms, [this] { bank_->release_idle_valves(); });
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
