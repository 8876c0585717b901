#include "punctual/mesh/manage/report_log.hpp"

#include <algorithm>

namespace punctual::mesh {
namespace {

void date(NodeLog& log, NodeLog::Measurement added) {
    std::erase_if(added.neighbours, [&](Address neighbour) { return log.measured_at(neighbour) >= added.at; });
    for (NodeLog::Measurement& old : log.measurements)
        std::erase_if(old.neighbours, [&](Address one) { return std::ranges::count(added.neighbours, one) > 0; });
    log.measurements.push_back(std::move(added));
    std::erase_if(log.measurements, [](const NodeLog::Measurement& each) { return each.neighbours.empty(); });
}

void set_losses(NodeLog& log, NetworkTime at, const LinkLosses& losses) {
    if (log.losses_at > at) return;
    log.losses_at = at;
    const std::vector<NodeLog::Loss> before = std::exchange(log.losses, {});
    for (const LinkLoss& loss : losses) {
        const auto known = std::ranges::find(before, loss.neighbour, &NodeLog::Loss::neighbour);
        log.losses.push_back({loss.neighbour, known != before.end() ? known->since : at});
    }
}

void count_join(NodeLog& log, NetworkTime at, Challenge challenge) {
    if (log.joined_at && (challenge == log.challenge || at <= log.joined_at)) return;
    ++log.joins;
    log.joined_at = at;
    log.challenge = challenge;
    set_losses(log, at, {});
}

}  // namespace

std::optional<NetworkTime> NodeLog::measured_at(Address neighbour) const {
    for (const Measurement& each : measurements) {
        if (std::ranges::count(each.neighbours, neighbour) > 0) return each.at;
    }
    return std::nullopt;
}

void ReportLog::on_report(Address node, NetworkTime sent_at, const DeviceReport& report) {
    note(sent_at, {node, 0, report.noise, report.links});
    if (report.has_challenge() && report.purpose != DeviceReport::Purpose::news)
        count_join(entry(node), sent_at, report.challenge);
    if (report.purpose == DeviceReport::Purpose::news) set_losses(entry(node), sent_at, report.losses);
}

void ReportLog::on_survey(NetworkTime sent_at, std::span<const RadioReport> reports) {
    for (const RadioReport& report : reports) note(sent_at, report);
}

void ReportLog::note(NetworkTime sent_at, const RadioReport& report) {
    NodeLog& log = entry(report.node);
    log.reported_at = std::max(log.reported_at, {sent_at});
    const RadioReport* kept = view_.survey.find({report.node, report.radio});
    if (kept == nullptr) return;
    if (report.noise && report.noise == kept->noise) log.noise_at = std::max(log.noise_at, {sent_at});
    NodeLog::Measurement measurement{sent_at};
    for (const LinkReport& link : report.links) {
        if (std::ranges::find(kept->links, link) != kept->links.end()) measurement.neighbours.push_back(link.from);
    }
    date(log, std::move(measurement));
}

void ReportLog::merge(const NodeLog& other) {
    NodeLog& log = entry(other.node);
    // Each side counts the other's last join too, since either may have been running for the shorter time.
    NodeLog theirs{.joins = other.joins, .joined_at = other.joined_at, .challenge = other.challenge};
    if (log.joined_at) count_join(theirs, *log.joined_at, log.challenge);
    if (other.joined_at) count_join(log, *other.joined_at, other.challenge);
    log.joins = std::max(log.joins, theirs.joins);
    log.reported_at = std::max(log.reported_at, other.reported_at);
    if (other.losses_at >= log.losses_at) std::tie(log.losses_at, log.losses) = std::tie(other.losses_at, other.losses);
    // Another gateway's survey only fills gaps, so its times must not make the figures here look newer.
    if (!log.noise_at) log.noise_at = other.noise_at;
    for (NodeLog::Measurement measurement : other.measurements) {
        std::erase_if(measurement.neighbours, [&](Address one) { return log.measured_at(one).has_value(); });
        date(log, std::move(measurement));
    }
}

void ReportLog::follow_time() {
    const SharedTime before = std::exchange(time_, view_.time);
    if (before.epoch == time_.epoch) return;
    const auto convert = [&](NetworkTime& at) { at = time_.mapping.to_network(before.mapping.to_local(at)); };
    for (auto& [node, log] : logs_) {
        for (std::optional<NetworkTime>* at : {&log.reported_at, &log.joined_at, &log.noise_at, &log.losses_at}) {
            if (*at) convert(**at);
        }
        for (NodeLog::Measurement& measurement : log.measurements) convert(measurement.at);
        for (NodeLog::Loss& loss : log.losses) convert(loss.since);
    }
}

std::vector<NodeLog> ReportLog::all() const {
    std::vector<NodeLog> listed;
    for (const auto& [node, log] : logs_) {
        if (std::ranges::binary_search(view_.lists.nodes, node)) listed.push_back(log);
    }
    return listed;
}

const NodeLog& ReportLog::of(Address node) const {
    static const NodeLog none;
    const auto found = logs_.find(node);
    return found != logs_.end() ? found->second : none;
}

}  // namespace punctual::mesh
