#include "punctual/controller/flow_table.hpp"

#include "punctual/controller/delivery/reading_flow.hpp"
#include "punctual/core/prefetch.hpp"

namespace punctual::control {
namespace {

// Their cache misses overlap, and they still fit the first cache.
constexpr std::size_t reviews_at_once = 16;

}  // namespace

void FlowTable::set_directory(const Directory& directory) {
    around_.roster.set_directory(directory);
    around_.gateways.set_quorum(around_.now, Quorum(directory));
    around_.others.set_quorum(around_.gateways.quorum());
    labels_ = FlowLabels(directory);
    valves_.clear();
    for (Slot& slot : slots_) slot.listed = false;
    for (const FlowEntry& entry : directory.flows) list(entry.spec);
    for (Slot& slot : slots_) {
        if (!slot.flow) continue;
        auto* valve = dynamic_cast<ValveFlow*>(slot.flow.get());
        if (!slot.listed) {
            slot.flow->close();
            if (valve != nullptr) valve->forget_claim();
        } else if (valve != nullptr) {
            valves_.push_back(valve);
            valve->set_listed_watchdog({});
        }
    }
    for (const Instrument& instrument : directory.instruments.listed) {
        if (ValveFlow* valve = find_valve(instrument.flow)) valve->set_listed_watchdog(instrument.watchdog);
    }
    // A repeater may have been added, or load taken off.
    pardon_all(true);
}

void FlowTable::list(const FlowSpec& spec) {
    if (number(spec.id) >= slots_.size()) slots_.resize(number(spec.id) + std::size_t{1});
    Slot& slot = slots_[number(spec.id)];
    const std::uint32_t hardware = around_.roster.hardware(spec.device);
    if (slot.flow && slot.flow->spec().direction == spec.direction) {
        if (slot.hardware != hardware || slot.device != spec.device) slot.flow->on_replaced();
        slot.flow->change(spec);
    } else {
        if (slot.flow) slot.flow->close();
        if (spec.direction == Direction::up) {
            slot.flow = std::make_unique<ReadingFlow>(around_, spec);
        } else {
            slot.flow = std::make_unique<ValveFlow>(around_, spec);
        }
    }
    slot.listed = true;
    slot.device = spec.device;
    slot.hardware = hardware;
    if (number(spec.id) < loss_.flows) slot.flow->on_loss(loss_.count, read_before_loss_);
    for (const bool has_state : {true, false}) {
        if (const auto kept = unlisted_.extract({spec.id, has_state})) slot.flow->on_checkpoint(kept.mapped());
    }
}

void FlowTable::on_checkpoint(const wire::Checkpoint& checkpoint) {
    if (Flow* found = find(checkpoint.flow)) {
        found->on_checkpoint(checkpoint);
        review(*found);
    } else if (wire::Checkpoint& kept = unlisted_[{checkpoint.flow, !checkpoint.state.empty()}];
               !checkpoint.precedes(kept)) {
        kept = checkpoint;
    }
}

Flow* FlowTable::find(FlowId flow) const {
    return number(flow) < slots_.size() && slots_[number(flow)].listed ? slots_[number(flow)].flow.get() : nullptr;
}

const Flow* FlowTable::find_removed(FlowId flow) const {
    return number(flow) < slots_.size() && !slots_[number(flow)].listed ? slots_[number(flow)].flow.get() : nullptr;
}

ValveFlow* FlowTable::find_valve(FlowId flow) const { return dynamic_cast<ValveFlow*>(find(flow)); }

template <class Item>
[[gnu::always_inline]] inline void FlowTable::prefetch_each(const std::vector<Item>& items) const {
    for (const Item& item : items) {
        if (number(item.flow) < slots_.size()) __builtin_prefetch(&slots_[number(item.flow)]);
    }
    for (const Item& item : items) {
        const Flow* flow = find(item.flow);
        if (flow == nullptr) continue;
        prefetch_bytes({reinterpret_cast<const std::byte*>(flow), std::min(sizeof(ReadingFlow), sizeof(ValveFlow))});
        around_.roster.prefetch(slots_[number(item.flow)].device);
    }
}

void FlowTable::prefetch(const std::vector<Arrival>& arrivals) const { prefetch_each(arrivals); }

void FlowTable::review(Flow& flow) {
    const Instant due = flow.review();
    Slot& slot = slots_[number(flow.spec().id)];
    if (due >= slot.due) return;
    slot.due = due;
    due_.push({due, flow.spec().id});
}

void FlowTable::review_due() {
    while (next_review() <= around_.now) {
        taken_.clear();
        for (; taken_.size() < reviews_at_once && next_review() <= around_.now; due_.pop())
            taken_.push_back(due_.top());
        prefetch_each(taken_);
        for (const auto [due, flow] : taken_) {
            Slot& slot = slots_[number(flow)];
            if (slot.due != due) continue;
            slot.due = never;
            review(*slot.flow);
        }
    }
}

void FlowTable::review_all() {
    for (Slot& slot : slots_) {
        if (slot.flow) review(*slot.flow);
    }
}

void FlowTable::review_culprits() {
    for (const Slot& slot : slots_) {
        if (slot.listed) slot.flow->review_culprit();
    }
}

void FlowTable::save_all() {
    for (Slot& slot : slots_) {
        if (slot.flow) slot.flow->save();
    }
}

void FlowTable::on_loss(const wire::CheckpointLoss& loss, bool had_read) {
    if (loss.count > loss_.count) read_before_loss_ = had_read;
    loss_ = std::max(loss_, loss);
    for (Slot& slot : slots_) {
        if (slot.flow && number(slot.flow->spec().id) < loss.flows) slot.flow->on_loss(loss.count, had_read);
    }
}

void FlowTable::on_return() {
    for (Slot& slot : slots_) {
        if (slot.flow) slot.flow->on_return();
    }
}

void FlowTable::on_exit_dated(std::uint64_t controller, UtcTime latest) {
    for (const Slot& slot : slots_) {
        if (auto* sensor = dynamic_cast<ReadingFlow*>(slot.flow.get())) sensor->on_exit_dated(controller, latest);
    }
}

void FlowTable::on_new_plan() {
    for (Slot& slot : slots_) {
        if (slot.flow) slot.flow->on_new_plan();
    }
    review_all();
}

void FlowTable::pardon_all(bool new_paths) {
    for (Slot& slot : slots_) {
        if (slot.flow) new_paths ? slot.flow->pardon() : slot.flow->forget_relapses();
    }
    review_all();
}

}  // namespace punctual::control
