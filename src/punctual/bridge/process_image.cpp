#include "punctual/bridge/process_image.hpp"

#include <algorithm>
#include <utility>

namespace punctual::bridge {
namespace {

/// A valve is given up this long after its watchdog must have fired.
constexpr Duration release_delay = 2s;

}  // namespace

ProcessImage::ProcessImage(ControlPort& port) : port_(port) {
    port.subscribe(*this);
    ProcessImage::on_directory(port.directory());
}

void ProcessImage::on_directory(const Directory& directory) {
    std::vector<Tag> tags;
    for (const auto& [flow, listed] : formats_of(directory)) {
        tags.resize(number(flow) + 1);
        const PayloadFormat* before = format(flow);
        if (before != nullptr && before->flow().direction == listed.flow().direction) tags.back() = *find(flow);
        tags.back().format = listed;
    }
    tags_ = std::move(tags);
    for (const FlowEntry& entry : directory.flows) {
        if (entry.spec.direction == Direction::up) port_.open(entry.spec.id);
    }
}

void ProcessImage::on_reading(const Reading& reading) {
    Tag* tag = find(reading.flow);
    if (tag == nullptr) return;
    // History's answer may have overtaken a reading that was on its way.
    if (tag->restored && reading.serial < tag->restored->serial && reading.sent_after < tag->restored->at) return;
    keep(*tag, reading.payload, reading.sent_after);
}

void ProcessImage::on_command_result(const CommandResult& result) {
    Tag* tag = find(result.flow);
    if (tag == nullptr) return;
    // One refused write keeps the valve from nobody. Writes that go on keep it open, so that it is marked.
    if (const auto held = holds_.find(result.flow);
        result.outcome == CommandOutcome::not_sent && held != holds_.end() && held->second.lone == result.id)
        held->second.until = Instant::min();
    if (result.outcome != CommandOutcome::confirmed) return tag->writes.on_unconfirmed(result.issued);
    // Receipts may overtake each other, and writes that were received together are issued at the same time.
    if (result.id < tag->confirmed) return;
    tag->confirmed = result.id;
    keep(*tag, result.payload, result.issued);
}

void ProcessImage::on_charge(FlowId flow, bool in_charge) {
    if (in_charge || find(flow) == nullptr) return;
    // Another controller may move it from now on, and only another write may take it back.
    find(flow)->writes.on_unconfirmed(port_.now());
    if (!port_.status(flow).in_charge && holds_.erase(flow) > 0) port_.close(flow);
}

void ProcessImage::on_status(const FlowStatus& status) {
    if (Tag* tag = find(status.flow)) tag->state = status.state;
}

void ProcessImage::keep(Tag& tag, const Payload& payload, Instant sent_after) {
    tag.payload = payload;
    tag.sent_after = sent_after;
    tag.restored.reset();
}

void ProcessImage::restore(const HistoryRow& row, std::optional<Instant> sent_after) {
    Tag* tag = find(row.flow);
    if (tag == nullptr || (!tag->payload.empty() && !tag->restored)) return;
    // A receipt is dated by the valve, which was handed the command within its deadline.
    const FlowSpec& spec = format(row.flow)->flow();
    if (sent_after && spec.direction == Direction::down) *sent_after -= spec.deadline;
    tag->payload = row.payload;
    tag->sent_after = sent_after;
    tag->restored = Restored{row.serial, port_.now()};
}

const PayloadFormat* ProcessImage::format(FlowId flow) const {
    if (number(flow) >= tags_.size()) return nullptr;
    const std::optional<PayloadFormat>& listed = tags_[number(flow)].format;
    return listed ? &*listed : nullptr;
}

ProcessImage::Tag* ProcessImage::find(FlowId flow) { return format(flow) != nullptr ? &tags_[number(flow)] : nullptr; }

bool ProcessImage::lacks_value(FlowId flow) const {
    return format(flow) != nullptr && tags_[number(flow)].payload.empty();
}

Sample ProcessImage::sample(FlowId flow, Instant now) const {
    if (format(flow) == nullptr || lacks_value(flow)) return {};
    const Tag& tag = tags_[number(flow)];
    const FlowSpec& spec = format(flow)->flow();
    Values values = format(flow)->unpack(tag.payload);
    if (!tag.sent_after) return {std::move(values.numbers), Quality::stale};
    const Duration age = now - *tag.sent_after;
    // Since a receipt in history, the valve may have failed safe or had another controller.
    const bool fresh = spec.direction == Direction::up
                           ? age <= stale_after(spec)
                           : !tag.restored && tag.writes.kept_up_since(*tag.sent_after, spec, now);
    const Quality quality = quality_of(values, fresh, tag.state);
    return {std::move(values.numbers), quality, age};
}

bool ProcessImage::command(FlowId valve, const Payload& payload, const Reception& reception) {
    Tag& tag = tags_.at(number(valve));
    const FlowSpec& spec = format(valve)->flow();
    if (!tag.writes.may_send(reception, spec, port_.now())) return false;
    // An open valve would be taken as soon as its controller had gone, with nothing to send.
    if (const FlowStatus status = port_.status(valve); !status.in_charge && !status.vacant) return false;

    port_.open(valve);
    tag.writes.on_sent(reception, spec);
    const Instant until = port_.now() + format(valve)->watchdog() + release_delay;
    const bool lone = std::exchange(tag.written_until, until) <= port_.now();
    const CommandId id = port_.send(valve, payload, reception.earliest);
    holds_[valve] = {until, lone ? std::optional(id) : std::nullopt};
    return true;
}

void ProcessImage::release_idle_valves() {
    std::erase_if(holds_, [this](const auto& valve) {
        const auto& [flow, hold] = valve;
        if (port_.now() < hold.until) return false;
        if (find(flow) != nullptr) port_.close(flow);
        return true;
    });
}

}  // namespace punctual::bridge
