#include "punctual/live/gateway/flow_metrics.hpp"

#include <prometheus/text_serializer.h>

#include "punctual/core/status_timing.hpp"
#include "punctual/live/gateway/metric_families.hpp"

namespace punctual::live {

FlowMetricsServer::FlowMetricsServer(net::Loop& loop, ControlPort& port, Choice is_chosen,
                                     const net::Endpoint& endpoint)
    : port_(port),
      is_chosen_(std::move(is_chosen)),
      taking_(loop, 500ms, [this] { take_figures(); }),
      server_(endpoint, [this] { return text(); }) {
    port.subscribe(*this);
}

void FlowMetricsServer::on_status(const FlowStatus& status) {
    Counts& counts = counts_[status.flow];
    if (std::exchange(counts.state, status.state) != status.state && status.state == FlowState::degraded)
        ++counts.marks;
}

void FlowMetricsServer::take_figures() {
    const net::MachineTime now = net::machine_now();
    std::vector<Figures> figures;
    for (const FlowEntry& flow : port_.directory().flows) {
        if (is_chosen_(flow)) figures.push_back({flow, port_.status(flow.spec.id), counts_[flow.spec.id]});
    }
    const std::scoped_lock lock(mutex_);
    figures_ = std::move(figures);
    taken_ = now;
}

std::string FlowMetricsServer::text() {
    std::unique_lock lock(mutex_);
    // A loop that is held up, as by a full pipe, marks nothing, and must not leave flows looking admitted.
    const std::vector<Figures> all = net::machine_now() < taken_ + timing::notice ? figures_ : std::vector<Figures>{};
    lock.unlock();

    const std::string no_gateway;
    Families out("punctual_flow", no_gateway);
    using Of = const Figures&;
    const auto add = [&](std::string_view metric, const char* help, std::optional<double> (*value_of)(Of)) {
        out.declare(metric, help);
        for (Of each : all) {
            if (const std::optional<double> value = value_of(each))
                out.sample(*value).label = {{"flow", each.flow.name}, {"loop", each.flow.loop}};
        }
    };
    using Value = std::optional<double>;
    add("state", "1, with the flow's state and its cause as labels", [](Of /*of*/) -> Value { return 1; });
    for (std::size_t i = 0; i < all.size(); ++i) {
        auto& labels = out.all.back().metric[i].label;
        labels.push_back({"state", std::string(name(all[i].status.state))});
        labels.push_back({"cause", std::string(name(all[i].status.cause))});
    }
    add("admitted", "1 while the flow is promised",
        [](Of of) -> Value { return of.status.state == FlowState::admitted ? 1 : 0; });
    add("marks_total", "Times that it became degraded", [](Of of) -> Value { return of.counts.marks; });
    add("budget", "The promised misses that 2,000 messages may hold", [](Of of) -> Value { return of.status.budget; });
    add("misses", "How much of that budget is spent, assumed misses included",
        [](Of of) -> Value { return of.status.budget - of.status.budget_left; });
    add("deadline_seconds", "The D in force", [](Of of) -> Value { return to_seconds(of.status.deadline); });
    add("bound_seconds", "At least q of its messages take no longer",
        [](Of of) { return of.status.bound ? Value(to_seconds(*of.status.bound)) : std::nullopt; });
    add("readings_total", "Readings that reached this client in time",
        [](Of of) { return of.flow.spec.direction == Direction::up ? Value(of.counts.readings) : std::nullopt; });
    add("failed_safe", "1 from a valve's fail-safe action until it obeys a command", [](Of of) {
        return of.flow.spec.direction == Direction::down ? Value(of.status.fail_safe ? 1 : 0) : std::nullopt;
    });
    return prometheus::TextSerializer().Serialize(out.all);
}

}  // namespace punctual::live
