#include "punctual/bridge/process_image.hpp"

#include <algorithm>
#include <utility>

#include "punctual/core/status_timing.hpp"

namespace punctual::bridge {

ProcessImage::ProcessImage(ControlPort& port, Holds holds) : port_(port), fits_(std::move(holds)), writes_(port) {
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
    // A restored value may have overtaken a reading that was on its way.
    if (tag->restored && reading.serial < tag->restored->serial && reading.sent_after < tag->restored->at) return;
    keep(*tag, reading.payload, reading.sent_after);
}

void ProcessImage::on_command_result(const CommandResult& result) {
    Tag* tag = find(result.flow);
    if (tag == nullptr || result.outcome != CommandOutcome::confirmed) return;
    // Receipts may overtake each other, and writes that were received together are issued at the same time.
    if (result.id < tag->confirmed) return;
    tag->confirmed = result.id;
    keep(*tag, result.payload, result.issued);
}

void ProcessImage::on_status(const FlowStatus& status) {
    if (Tag* tag = find(status.flow)) tag->state = status.state;
}

Values ProcessImage::values_in(const PayloadFormat& format, const Payload& payload) const {
    Values values = format.unpack(payload);
    if (values.fault.empty() && !fits_(format.flow().id, values.numbers))
        values.fault = "it does not fit its registers";
    return values;
}

void ProcessImage::keep(Tag& tag, const Payload& payload, std::optional<Instant> sent_after) const {
    tag.payload = payload;
    if (tag.format && values_in(*tag.format, payload).fault.empty()) tag.last_sound = payload;
    tag.sent_after = sent_after;
    tag.restored.reset();
}

void ProcessImage::restore(FlowId flow, Serial serial, const Payload& payload, std::optional<Instant> sent_after) {
    Tag* tag = find(flow);
    if (tag == nullptr || (!tag->payload.empty() && !tag->restored)) return;
    // A receipt is dated by the valve, which was handed the command within its deadline.
    const FlowSpec& spec = format(flow)->flow();
    if (sent_after && spec.direction == Direction::down) *sent_after -= spec.deadline;
    keep(*tag, payload, sent_after);
    tag->restored = Restored{serial, port_.now()};
}

void ProcessImage::restore_sound(FlowId flow, const Payload& payload) {
    if (Tag* tag = find(flow); tag != nullptr && tag->last_sound.empty()) tag->last_sound = payload;
}

const PayloadFormat* ProcessImage::format(FlowId flow) const {
    if (number(flow) >= tags_.size()) return nullptr;
    const std::optional<PayloadFormat>& listed = tags_[number(flow)].format;
    return listed ? &*listed : nullptr;
}

ProcessImage::Tag* ProcessImage::find(FlowId flow) { return format(flow) != nullptr ? &tags_[number(flow)] : nullptr; }

bool ProcessImage::is_sound(FlowId flow, const Values& values) const {
    return values.fault.empty() && fits_(flow, values.numbers);
}

std::vector<double> ProcessImage::last_sound(FlowId flow) const {
    const PayloadFormat& listed = *format(flow);
    if (listed.flow().direction == Direction::down) {
        const FlowStatus valve = port_.status(flow);
        if (std::vector<double> numbers = sample(flow, port_.now()).numbers; !numbers.empty()) return numbers;
        // The receipts of this server's latest writes may only be slow.
        const Instant sure_at = port_.now() - (valve.in_charge ? timing::receipt_wait : 0s);
        if (valve.watchdog_ran_out.value_or(never) <= sure_at && !listed.instrument().fail_safe.empty())
            return listed.instrument().fail_safe;
    }
    return listed.unpack(tags_[number(flow)].last_sound).numbers;
}

FlowStatus ProcessImage::valve_status(FlowId flow) const {
    return format(flow)->flow().direction == Direction::down ? port_.status(flow) : FlowStatus{};
}

std::vector<double> ProcessImage::sound_numbers(FlowId flow, const Payload& payload) const {
    Values values = values_in(*format(flow), payload);
    return values.fault.empty() ? std::move(values.numbers) : std::vector<double>{};
}

bool ProcessImage::is_recent(FlowId flow, Instant now) const {
    if (format(flow) == nullptr) return false;
    const FlowStatus valve = valve_status(flow);
    if (valve.fail_safe || valve.watchdog_ran_out) return valve.fail_safe.has_value();
    const std::optional<Duration> age = sample(flow, now).age;
    const Payload& shown = valve.last_confirmed ? valve.last_confirmed->payload : tags_[number(flow)].payload;
    const FlowSpec& spec = format(flow)->flow();
    // Two misses in a row leave the value in place.
    return age && *age <= 3 * spec.period + spec.deadline && values_in(*format(flow), shown).fault.empty();
}

Sample ProcessImage::sample(FlowId flow, Instant now) const {
    if (format(flow) == nullptr) return {};
    const FlowStatus valve = valve_status(flow);
    if (valve.fail_safe) return {sound_numbers(flow, valve.fail_safe->payload), Quality::fail_safe};
    if (tags_[number(flow)].payload.empty()) return {};
    const Tag& tag = tags_[number(flow)];
    const FlowSpec& spec = format(flow)->flow();
    if (spec.direction == Direction::down && !valve.last_confirmed) return {{}, Quality::stale};
    Values values = values_in(*format(flow), tag.payload);
    if (!tag.sent_after) return {std::move(values.numbers), Quality::stale};
    const Duration age = now - *tag.sent_after;
    // Since a receipt in history, the valve may have failed safe or had another controller. Once its watchdog is due it
    // may have failed safe too, though writes go on.
    const bool fresh = spec.direction == Direction::up ? age <= stale_after(spec)
                                                       : !tag.restored && age <= format(flow)->watchdog() &&
                                                             writes_.kept_up_since(flow, *tag.sent_after, now);
    if (const auto& last = valve.last_confirmed; !fresh && last && last->payload != tag.payload)
        return {sound_numbers(flow, last->payload), Quality::stale, now - last->obeyed + spec.deadline};
    const Quality quality = quality_of(values, fresh, tag.state);
    return {std::move(values.numbers), quality, age};
}

}  // namespace punctual::bridge
