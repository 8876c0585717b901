#include "punctual/controller/standby/checkpoint_writer.hpp"

namespace punctual::control {
namespace {

// Keeps a message under the wire's limit.
constexpr std::size_t most_in_a_batch = 800;
static_assert(most_in_a_batch * (wire::max_checkpoint_bytes + 32) < max_wire_message_bytes);
// Flows that are ready for a promise within this time of each other share a message.
constexpr Duration shortest_gap = 10ms;
constexpr Duration patience = 1s;

/// A write may have to wait for the one that is under way, so it takes up to two syncs.
Duration disk_wait_of(const GatewayLinks& gateways) {
    // Negated, so that the quickest majority counts.
    const std::optional<Duration> negated = gateways.quorum().reached_by_majority([&](Address gateway) {
        const GatewayLink* link = gateways.find(gateway);
        return link != nullptr ? -link->disk.sync : Duration::min();
    });
    if (!negated || *negated == Duration::min()) return 0us;
    // Beyond this, no receipt comes in time.
    return std::clamp<Duration>(-2 * *negated, 0us, receipt_wait);
}

}  // namespace

void CheckpointWriter::send() {
    around_.disk_wait = disk_wait_of(around_.gateways);
    const Instant given_up = around_.now - patience - around_.disk_wait;
    for (; !batches_.empty() && batches_.front().sent <= given_up; batches_.pop_front()) {
        for (const FlowId flow : batches_.front().flows) flows_.any(flow).save();
    }
    note_oldest();
    const bool hurried = std::exchange(around_.checkpoint_awaited, false);
    if (hurried) last_hurried_ = around_.now;
    // Without a majority, this controller may have missed another's word, and its own must not take that one's place.
    const std::vector<LinkId> links = around_.gateways.custodians(around_.now);
    if (links.empty()) return withhold();

    Batch batch{last_number_ + 1, around_.now};
    wire::Checkpoints message;
    for (const Direction direction : {Direction::down, Direction::up}) {
        std::vector<FlowId>& unsaved = around_.unsaved.at(number(direction));
        auto id = unsaved.begin();
        for (; id != unsaved.end() && batch.flows.size() < most_in_a_batch; ++id) {
            std::optional<wire::Checkpoint> checkpoint = flows_.any(*id).take_checkpoint(batch.number);
            if (!checkpoint) continue;
            message.checkpoints.push_back(std::move(*checkpoint));
            batch.flows.push_back(*id);
        }
        unsaved.erase(unsaved.begin(), id);
        if (hurried && !unsaved.empty()) around_.checkpoint_awaited = true;
    }
    if (batch.flows.empty()) return;
    last_number_ = batch.number;
    seems_saving_ = true;
    batches_.push_back(std::move(batch));
    note_oldest();
    around_.gateways.send(links, message);
    around_.gateways.send(links, wire::CheckpointsKept{last_number_});
}

void CheckpointWriter::withhold() {
    if (all_sent() || !std::exchange(seems_saving_, false)) return;
    for (const GatewayLink& each : around_.gateways.all())
        around_.gateways.send(each.link, wire::CheckpointsWithheld{});
}

bool CheckpointWriter::all_sent() const { return std::ranges::all_of(around_.unsaved, &std::vector<FlowId>::empty); }

void CheckpointWriter::on_kept(Address gateway, const wire::CheckpointsKept& kept) {
    const auto batch = std::ranges::find(batches_, kept.batch, &Batch::number);
    if (batch == batches_.end()) return;
    batch->kept_by.insert(gateway);
    if (!around_.gateways.quorum().is_majority([&](Address each) { return batch->kept_by.contains(each); })) return;
    const std::vector<FlowId> flows = std::move(batch->flows);
    batches_.erase(batch);
    note_oldest();
    for (const FlowId id : flows) {
        flows_.any(id).on_kept(kept.batch);
        flows_.review(flows_.any(id));
    }
}

Instant CheckpointWriter::due() const {
    return around_.checkpoint_awaited ? std::max(around_.now, last_hurried_ + shortest_gap) : never;
}

bool CheckpointWriter::idle() const {
    return (all_sent() && batches_.empty()) || around_.gateways.custodians(around_.now).empty();
}

}  // namespace punctual::control
