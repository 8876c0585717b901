#include "punctual/live/gateway/metrics.hpp"

#include <prometheus/text_serializer.h>

#include "punctual/live/gateway/metric_families.hpp"

namespace punctual::live {
namespace {

std::vector<prometheus::MetricFamily> families_of(const std::string& gateway, const GatewayFigures& figures) {
    const GatewayCounters& counters = figures.counters;
    Families out("punctual_gateway", gateway);
    out.add("arrivals_total", counters.arrivals, "Readings and receipts heard on the air");
    out.add("acknowledged_total", counters.acknowledged, "Readings and receipts that reached two disks");
    out.add("commands_total", counters.commands, "Commands sent into the mesh");
    out.add("batches_total", counters.batches, "Batches written");
    out.add("extra_copies_total", counters.extra_copies, "Batches sent to a further peer, as the usual ones were slow");
    out.add("wire_sent_messages_total", counters.wire_messages_sent, "Messages sent to gateways and clients");
    out.add("wire_sent_bytes_total", counters.wire_bytes_sent, "Bytes sent to gateways and clients");
    out.add("bad_messages_total", counters.bad_messages, "Malformed messages from the wire");
    out.add("denied_requests_total", counters.denied_requests, "Requests beyond a client's rights");
    out.add("syncs_total", counters.syncs, "Disk syncs");
    out.add("failed_syncs_total", counters.failed_syncs, "Disk syncs that failed");
    out.add("torn_entries_total", counters.torn_entries, "Damaged entries found on the disk");
    out.add("trims_for_room_total", counters.trims_for_room, "Stretches of history dropped early for want of disk");
    out.add("repaired_batches_total", counters.repaired_batches, "Batches copied again after a disk was lost");
    out.add("history_pages_total", counters.history_pages, "Pages of history served");
    out.add("stored_bytes", counters.stored_bytes, "Bytes of history on the disk");
    out.add("batches_to_repair", counters.batches_to_repair, "Batches that wait to be copied again");
    out.add("possible_losses", counters.possible_losses, "Spans of the past for which two stores were lost together");
    out.add("working_peers", counters.working_peers, "Other gateways that can take a copy");
    out.add("clients", counters.clients, "Connected clients");
    out.add("serving", counters.serving, "1 while devices are told to send here");
    out.add("caught_up", counters.caught_up, "1 once the disk can answer for the past");
    out.add("trouble", !counters.trouble.empty(), "1 while the log names something to look at");
    out.add("radios_attached", figures.has_radios, "1 while the link to the radios is up");
    out.add("host_delay_p99_seconds", to_seconds(figures.host_delay_p99),
            "From a radio's event until it was handled, over the last second");
    out.add("load_per_second", counters.load, "Readings and receipts heard in each of the last few seconds");
    if (figures.carried) {
        out.add("carried_per_second", *figures.carried, "The highest load that `punctual plan` found it to carry");
        out.add("headroom_per_second", *figures.carried - counters.load, "That, less the present load");
    }
    out.declare("certificate_expiry_timestamp_seconds",
                "When its certificate ends, or that of a part that it has a link to");
    for (const auto& [holder, expires] : figures.expiries)
        out.sample(to_seconds(expires.time_since_epoch())).label.push_back({"holder", holder});
    out.declare("drops_total", "Messages let go, by reason; another copy may still have arrived");
    for (std::size_t reason = 0; reason < figures.drops.size(); ++reason) {
        out.sample(static_cast<double>(figures.drops[reason]))
            .label.push_back({"reason", std::string(name(static_cast<DropReason>(reason)))});
    }
    return std::move(out.all);
}

}  // namespace

MetricsServer::MetricsServer(const net::Endpoint& endpoint, std::string gateway)
    : gateway_(std::move(gateway)), server_(endpoint, [this] { return text(); }) {}

void MetricsServer::publish(const GatewayFigures& figures) {
    const std::scoped_lock lock(mutex_);
    figures_ = figures;
}

std::string MetricsServer::text() {
    std::unique_lock lock(mutex_);
    const GatewayFigures figures = figures_;
    lock.unlock();
    const prometheus::TextSerializer serializer;
    return serializer.Serialize(families_of(gateway_, figures)) + serializer.Serialize(links_.families(gateway_));
}

}  // namespace punctual::live
