#include "punctual/bridge/register_bank.hpp"

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cmath>

#include "punctual/values/quality.hpp"

namespace punctual::bridge {
namespace {

constexpr std::uint16_t oldest_age = 0xffff;
constexpr std::uint32_t not_a_number = 0x7fc0'0000;
/// A valve is given up this long after its watchdog must have fired.
constexpr Duration release_delay = 2s;

/// From a value's bits to its two registers, or back.
std::uint32_t in_word_order(std::uint32_t bits, const ModbusOptions& options) {
    return options.low_word_first ? std::rotl(bits, 16) : bits;
}

std::uint32_t bits_of(ValueType type, double value) {
    std::array<std::uint8_t, 4> bytes{};
    traits_of(register_type(type)).store(bytes.data(), value);
    return boost::endian::load_big_u32(bytes.data());
}

double value_in(ValueType type, std::uint32_t bits) {
    std::array<std::uint8_t, 4> bytes{};
    boost::endian::store_big_u32(bytes.data(), bits);
    return traits_of(register_type(type)).load(bytes.data());
}

}  // namespace

RegisterBank::RegisterBank(ControlPort& port, const ModbusOptions& options) : port_(port), options_(options) {
    port.subscribe(*this);
    RegisterBank::on_directory(port.directory());
}

void RegisterBank::on_directory(const Directory& directory) {
    std::vector<Tag> before = std::exchange(tags_, {});
    const auto formats = formats_of(directory);
    for (const FlowEntry& entry : directory.flows) {
        const std::size_t place = number(entry.spec.id);
        tags_.resize(std::max(tags_.size(), place + 1));
        if (place < before.size() && before[place].flow && before[place].flow->direction == entry.spec.direction) {
            tags_[place] = before[place];
        }
        tags_[place].flow = entry.spec;
        tags_[place].format = formats.at(entry.spec.id);
        most_values_ = std::max(most_values_, tags_[place].format.variables().size());
    }
    for (const FlowEntry& entry : directory.flows) {
        if (entry.spec.direction == Direction::up) port_.open(entry.spec.id);
    }
}

void RegisterBank::on_reading(const Reading& reading) { keep(reading.flow, reading.payload, reading.sent_after); }

void RegisterBank::on_command_result(const CommandResult& result) {
    if (find(result.flow) == nullptr) return;
    Tag& tag = tags_[number(result.flow)];
    // One refused write keeps the valve from nobody. Writes that go on keep it open, so that it is marked.
    if (const auto held = holds_.find(result.flow);
        result.outcome == CommandOutcome::not_sent && held != holds_.end() && held->second.lone == result.id)
        held->second.until = Instant::min();
    if (result.outcome != CommandOutcome::confirmed) return tag.writes.on_unconfirmed(result.issued);
    // Receipts may overtake each other, and writes that were received together are issued at the same time.
    if (result.id < tag.confirmed) return;
    tag.confirmed = result.id;
    keep(result.flow, result.payload, result.issued);
}

void RegisterBank::on_charge(FlowId flow, bool in_charge) {
    if (in_charge || find(flow) == nullptr) return;
    // Another controller may move it from now on, and only another write may take it back.
    tags_[number(flow)].writes.on_unconfirmed(port_.now());
    if (!port_.status(flow).in_charge && holds_.erase(flow) > 0) port_.close(flow);
}

void RegisterBank::on_status(const FlowStatus& status) {
    if (find(status.flow) != nullptr) tags_[number(status.flow)].state = status.state;
}

void RegisterBank::keep(FlowId flow, const Payload& payload, Instant sent_after) {
    if (find(flow) == nullptr) return;
    Tag& tag = tags_[number(flow)];
    tag.payload = payload;
    tag.sent_after = sent_after;
}

const RegisterBank::Tag* RegisterBank::find(FlowId flow) const {
    return number(flow) < tags_.size() && tags_[number(flow)].flow ? &tags_[number(flow)] : nullptr;
}

std::array<std::uint16_t, registers_per_flow> RegisterBank::registers_of(RegisterPlace place) const {
    const Tag* tag = find(flow_at(place).value());
    const std::size_t variable = variable_at(place);
    const auto registers = [this](std::uint32_t value, Quality quality, std::int64_t age) {
        const std::uint32_t bits = in_word_order(value, options_);
        return std::array{static_cast<std::uint16_t>(bits >> 16), static_cast<std::uint16_t>(bits), number(quality),
                          static_cast<std::uint16_t>(std::clamp<std::int64_t>(age, 0, oldest_age))};
    };
    if (tag == nullptr || tag->payload.empty() || variable >= tag->format.variables().size())
        return registers(not_a_number, Quality::none, oldest_age);
    const Instant now = port_.now();
    const Duration age = now - tag->sent_after;
    const bool fresh = tag->flow->direction == Direction::up
                           ? age <= stale_after(*tag->flow)
                           : tag->writes.kept_up_since(tag->sent_after, *tag->flow, now);
    const Values values = tag->format.unpack(tag->payload);
    const ValueType type = tag->format.variables()[variable].type;
    return registers(values.numbers.empty() ? not_a_number : bits_of(type, values.numbers[variable]),
                     quality_of(values, fresh, tag->state), (age + age_unit - 1us) / age_unit);
}

Refusal RegisterBank::read(RegisterPlace first, std::span<std::uint16_t> words) const {
    if (variable_at(first) >= most_values_) return Refusal::path_unavailable;
    if (first.address + std::ssize(words) > registers_per_unit) return Refusal::illegal_address;
    std::array<std::uint16_t, registers_per_flow> registers{};
    for (RegisterPlace place = first; std::uint16_t & word : words) {
        const int offset = place.address % registers_per_flow;
        if (offset == 0 || place.address == first.address) registers = registers_of(place);
        word = registers.at(offset);
        ++place.address;
    }
    return Refusal::none;
}

std::optional<Payload> RegisterBank::command_in(std::span<const std::uint16_t> words,
                                                const PayloadFormat& format) const {
    std::vector<double> numbers;
    for (const Variable& variable : format.variables()) {
        numbers.push_back(value_in(variable.type, in_word_order(std::uint32_t{words[0]} << 16 | words[1], options_)));
        words = words.subspan(value_registers);
        // A round float in the wrong word order is subnormal. It would pass for 0, and shut the valve.
        if (std::fpclassify(static_cast<float>(numbers.back())) == FP_SUBNORMAL) return std::nullopt;
    }
    try {
        return format.command(numbers);
    } catch (const std::invalid_argument&) {
        return std::nullopt;
    }
}

Refusal RegisterBank::write(RegisterPlace first, std::span<const std::uint16_t> words, const Reception& reception) {
    if (!options_.allow_writes) return Refusal::illegal_function;
    if (variable_at(first) >= most_values_) return Refusal::path_unavailable;
    const Tag* tag = find(flow_at(first).value());
    if (tag == nullptr || tag->flow->direction != Direction::down || first.address % registers_per_flow != 0 ||
        variable_at(first) != 0 || words.size() != value_registers * tag->format.variables().size()) {
        return Refusal::illegal_address;
    }
    const FlowSpec flow = *tag->flow;
    const std::optional<Payload> payload = command_in(words, tag->format);
    if (!payload) return Refusal::device_failure;
    if (!tag->writes.may_send(reception, flow, port_.now())) return Refusal::path_unavailable;

    // An open valve would be taken as soon as its controller had gone, with nothing to send.
    if (const FlowStatus status = port_.status(flow.id); !status.in_charge && !status.vacant)
        return Refusal::path_unavailable;

    port_.open(flow.id);
    tags_[number(flow.id)].writes.on_sent(reception, flow);
    const Instant until = port_.now() + tag->format.watchdog() + release_delay;
    const bool lone = std::exchange(tags_[number(flow.id)].written_until, until) <= port_.now();
    const CommandId command = port_.send(flow.id, *payload, reception.earliest);
    holds_[flow.id] = {until, lone ? std::optional(command) : std::nullopt};
    return Refusal::none;
}

void RegisterBank::release_idle_valves() {
    std::erase_if(holds_, [this](const auto& valve) {
        const auto& [flow, hold] = valve;
        if (port_.now() < hold.until) return false;
        if (find(flow) != nullptr) port_.close(flow);
        return true;
    });
}

}  // namespace punctual::bridge
