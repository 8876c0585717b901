#include "punctual/live/process/supervisor_link.hpp"

#include <csignal>
#include <cstdlib>

#include "punctual/core/overloaded.hpp"
#include "punctual/host/log_line.hpp"
#include "punctual/live/process/process_settings.hpp"
#include "punctual/net/local_socket.hpp"

namespace punctual::live {

SupervisorLink::SupervisorLink(net::Loop& loop) : loop_(loop) {
    prepare_for_real_time();
    loop.on_signals({SIGINT, SIGTERM, SIGHUP}, [this] { finish(); });
    if (std::getenv(supervised_variable) == nullptr) return;  // NOLINT(concurrency-mt-unsafe): nothing changes it.
    link_ = net::local_link(loop, net::Descriptor(supervisor_descriptor));
    link_->start({[this](ByteView bytes) { on_order(bytes); }, [this](const std::string& /*reason*/) { finish(); }});
}

std::optional<Start> SupervisorLink::await_start() {
    if (!link_) return std::nullopt;
    tell(Ready{});
    // A process that never got power has nothing to put away.
    if (!loop_.run_until([this] { return start_.has_value(); }, 24h)) std::_Exit(0);
    while (net::machine_now() < start_->zero) {
        if (loop_.stopped()) std::_Exit(0);
        loop_.run_until([] { return false; }, start_->zero - net::machine_now());
    }
    return std::exchange(start_, std::nullopt);
}

void SupervisorLink::serve(const Duties& duties) {
    duties_ = duties;
    if (const auto faults = std::exchange(unseen_faults_, std::nullopt); faults && duties.on_faults)
        duties.on_faults(*faults);
    const net::Ticker tallies(loop_, duties.tally_period, [this] { send_tally(); });
    loop_.run();
    send_tally();
    if (link_) loop_.run_until([this] { return link_->backlog() == 0; }, 2s);
    duties_ = {};
}

void SupervisorLink::finish() {
    finishing_ = true;
    loop_.stop();
}

void SupervisorLink::on_order(ByteView bytes) {
    const std::optional<Order> order = decode_message<Order>(bytes);
    if (!order) return;
    std::visit(Overloaded{[this](const Start& start) { start_ = start; },
                          [this](const Faults& faults) {
                              if (start_) start_->faults = faults;
                              duties_.on_faults ? duties_.on_faults(faults) : void(unseen_faults_ = faults);
                          },
                          [this](const Frozen& frozen) {
                              if (duties_.on_frozen) duties_.on_frozen(frozen);
                          },
                          [this](const Reload& /*reload*/) {
                              if (duties_.on_reload) duties_.on_reload();
                          },
                          [this](const Finish& /*order*/) { finish(); }},
               *order);
}

void SupervisorLink::tell(const News& news) {
    if (link_) return send_message(*link_, news);
    if (const auto* notice = std::get_if<Notice>(&news)) host::log_line(notice->text);
}

void SupervisorLink::on_drop(FlowId flow, DropReason reason) { ++drops_[{flow, reason}]; }

void SupervisorLink::send_tally() {
    Tally tally;
    for (const auto& [key, count] : std::exchange(drops_, {})) tally.drops.push_back({key.first, key.second, count});
    if (duties_.count) duties_.count(tally);
    tell(tally);
}

}  // namespace punctual::live
