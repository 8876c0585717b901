#include "punctual/gateway/page_server.hpp"

#include <algorithm>

namespace punctual {
namespace {

constexpr int most_idle_ticks = 1s / beat_period;

}  // namespace

void PageServer::on_want(Address from, wire::Want want) {
    askers_[from].want = std::move(want);
    askers_[from].idle_ticks = 0;
    serve(from);
}

void PageServer::tick() {
    for (auto& [peer, asker] : askers_) asker.idle_ticks = asker.is_reading ? 0 : asker.idle_ticks + 1;
    std::erase_if(askers_, [](const auto& asker) { return asker.second.idle_ticks > most_idle_ticks; });
}

std::optional<BatchLog::Extent> PageServer::extent_for(const wire::Want& want) const {
    const std::optional<BatchLog::Extent> extent = log_.newest_with(want.batches, want.resume);
    return extent || !want.resume ? extent : log_.newest_with(want.batches, std::nullopt);
}

void PageServer::serve(Address peer) {
    Asker& asker = askers_.at(peer);
    if (asker.is_reading || !asker.want) return;
    const std::optional<BatchLog::Extent> extent = extent_for(*asker.want);
    if (!extent) return ring_.send(peer, wire::Page{.lacks = std::exchange(asker.want, std::nullopt)->batches});
    if (asker.read && asker.read->from == extent->from && asker.read->to == extent->to) return send_page(peer);
    read(peer, *extent);
}

void PageServer::read(Address peer, const BatchLog::Extent& extent) {
    Asker& asker = askers_.at(peer);
    asker.is_reading = true;
    log_.read(extent, std::nullopt,
              [this, &asker, peer, extent, was_asked = asker.want.has_value()](
                  Instant /*now*/, const std::vector<wire::Batch>& batches, bool /*whole*/) {
                  asker.is_reading = false;
                  asker.read = extent;
                  asker.batches.clear();
                  for (const wire::Batch& batch : batches) encode(asker.batches, batch);
                  // The open segment may have grown meanwhile, and would again.
                  was_asked ? send_page(peer) : serve(peer);
              });
}

void PageServer::send_page(Address peer) {
    Asker& asker = askers_.at(peer);
    const BatchLog::Extent extent = std::exchange(asker.read, std::nullopt).value();
    Holdings wanted = std::exchange(asker.want, std::nullopt).value().batches;
    const Buffer read_batches = std::exchange(asker.batches, {});

    const Expiry& expiry = log_.expiry();
    wire::Page page{{}, extent.date, extent.birth, expiry.age_clock(), {}, expiry.gain(), extent.bytes};
    for_each_encoded<wire::Batch>(read_batches, [&](const wire::Batch& batch) {
        if (wanted.contains(batch.id)) page.batches.push_back(batch);
    });
    auto first = page.batches.end();
    for (std::size_t bytes = 0; first != page.batches.begin() && bytes < most_page_bytes;)
        bytes += sizeof(wire::Batch) + (--first)->rows.size();
    page.batches.erase(page.batches.begin(), first);

    Holdings sent;
    for (const wire::Batch& batch : page.batches) sent.add(batch.id);
    wanted.remove(sent);
    const bool goes_on = !sent.empty() && !wanted.empty();
    if (const auto next = goes_on ? log_.newest_with(wanted, extent.date) : std::nullopt) read(peer, *next);
    ring_.send(peer, page);
}

}  // namespace punctual
