#include "punctual/mesh/old/frame/message_code.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "punctual/core/check.hpp"
#include "punctual/mesh/frame/short_time.hpp"

namespace punctual::mesh::old {
namespace {

constexpr std::size_t serial_bits = std::countr_zero(serial_block);
constexpr std::size_t brief_serial_bits = std::countr_zero(serial_page);
constexpr std::size_t serial_block_bits = 64 - serial_bits;
constexpr std::size_t kind_bits = 3;
constexpr std::size_t flow_bits = 16;
constexpr std::size_t low_flow_bits = 12;
constexpr std::size_t step_width_bits = 4;
/// Between the flows of a full frame, among a thousand.
constexpr std::size_t usual_step_bits = 9;
constexpr std::size_t time_left_bits = 10;
constexpr std::size_t tag_bits = byte_bits * tag_bytes;

/// Five bytes of payload, and no flag.
constexpr std::uint8_t usual_length = 4;
constexpr std::size_t short_length_bits = 4;
/// In the length byte: a command has its whole serial, or a receipt is a bundle.
constexpr std::uint8_t long_form = 0x80;
constexpr std::uint8_t urgent = 0x40;
static_assert(max_payload_bytes == urgent, "the bits below the flags hold the length less one");

/// What holds for all the messages of a frame.
struct Layout {
    bool last_hop = false;
    bool merges = false;
    std::size_t step_bits = usual_step_bits;
};

/// What a message mostly has in common with the one before, so that each part goes on the air only when it changes.
struct Form {
    struct Terms {
        std::uint8_t q_class = 0;
        Life life = Life::any;

        bool operator==(const Terms&) const = default;
    };
    struct Shape {
        std::uint8_t length = usual_length;
        std::optional<Address> weak_hop;

        bool operator==(const Shape&) const = default;
    };

    std::uint8_t priority = 0;
    Terms terms;
    Shape shape;

    bool operator==(const Form&) const = default;
};

Form form_of(const Message& message, Layout layout) {
    const auto length = static_cast<std::uint8_t>((message.payload.size() - 1) |
                                                  (message.whole_serial || message.bundled ? long_form : 0) |
                                                  (message.urgent ? urgent : 0));
    if (layout.last_hop) return {.terms = {.life = message.life}, .shape = {length, message.weak_hop}};
    return {message.priority, {message.q_class, message.life}, {length, message.weak_hop}};
}

void put_terms(auto& out, Form::Terms terms, Layout layout) {
    if (!layout.last_hop) out.put(terms.q_class, 2);
    out.put_flag(terms.life != Life::any);
    if (terms.life != Life::any) out.put_flag(terms.life == Life::to_256_ms);
}

Form::Terms take_terms(BitReader& in, Layout layout) {
    Form::Terms terms{.q_class = in.take<std::uint8_t>(layout.last_hop ? 0 : 2)};
    if (in.take_flag()) terms.life = in.take_flag() ? Life::to_256_ms : Life::to_128_ms;
    return terms;
}

void put_shape(auto& out, Form::Shape shape) {
    out.put_flag(shape != Form::Shape{});
    if (shape == Form::Shape{}) return;
    const bool rare = shape.length >> short_length_bits != 0 || shape.weak_hop;
    out.put_flag(rare);
    out.put(shape.length, rare ? byte_bits : short_length_bits);
    if (rare) out.put_flag(shape.weak_hop.has_value());
    if (shape.weak_hop) out.put(number(*shape.weak_hop), 16);
}

Form::Shape take_shape(BitReader& in) {
    if (!in.take_flag()) return {};
    const bool rare = in.take_flag();
    Form::Shape shape{.length = in.take<std::uint8_t>(rare ? byte_bits : short_length_bits)};
    if (rare && in.take_flag()) shape.weak_hop = in.take<Address>(16);
    return shape;
}

bool is_usual(const Message& message) { return message.brief && message.kind == Kind::reading; }

/// The message whose form the next is coded against. One receipt among readings then changes the form once, not twice.
const Message* model_after(const Message& message, const Message* model) {
    return model != nullptr && is_usual(*model) && !is_usual(message) ? model : &message;
}

/// Its form and kind, and whether its tag is merged.
void put_head(auto& out, const Message& message, const Message* model, Layout layout) {
    const Form form = form_of(message, layout);
    const Form before = model != nullptr ? form_of(*model, layout) : form;
    const bool usual = is_usual(message);
    if (model != nullptr) {
        const bool plain = usual && form == before && (message.merged || !layout.merges);
        out.put_flag(plain);
        if (plain) return;
        out.put_flag(form.terms == before.terms);
        out.put_flag(form.shape == before.shape);
    }
    if (!layout.last_hop) out.put(form.priority, 2);
    if (model == nullptr || form.terms != before.terms) put_terms(out, form.terms, layout);
    if (model == nullptr || form.shape != before.shape) put_shape(out, form.shape);
    out.put_flag(usual);
    if (!usual) out.put(number(message.kind), kind_bits);
    if (message.kind == Kind::spare_reading) out.put_flag(message.brief);
    if (layout.merges && message.may_merge()) out.put_flag(message.merged);
}

bool take_head(BitReader& in, const Message* model, Layout layout, Message& message) {
    Form form = model != nullptr ? form_of(*model, layout) : Form{};
    if (model != nullptr && in.take_flag()) {
        message.brief = true;
        message.merged = layout.merges;
    } else {
        const bool same_terms = model != nullptr && in.take_flag();
        const bool same_shape = model != nullptr && in.take_flag();
        form.priority = in.take<std::uint8_t>(layout.last_hop ? 0 : 2);
        if (!same_terms) form.terms = take_terms(in, layout);
        if (!same_shape) form.shape = take_shape(in);
        const bool usual = in.take_flag();
        message.kind = usual ? Kind::reading : in.take<Kind>(kind_bits);
        message.brief = usual || (message.kind == Kind::spare_reading && in.take_flag());
        message.merged = layout.merges && message.may_merge() && in.take_flag();
    }
    message.priority = form.priority;
    message.q_class = form.terms.q_class;
    message.life = form.terms.life;
    message.weak_hop = form.shape.weak_hop;
    const bool is_long = (form.shape.length & long_form) != 0;
    message.urgent = (form.shape.length & urgent) != 0;
    message.whole_serial = is_long && message.goes_down();
    message.bundled = is_long && message.kind == Kind::receipt;
    message.payload.resize(form.shape.length % urgent + 1, boost::container::default_init);
    return !is_long || message.whole_serial || message.bundled;
}

/// Commands keep the order of the queue, so theirs are not given as steps.
bool has_step(const Message& message, const Message* previous) { return previous != nullptr && !message.goes_down(); }

std::uint16_t step_to(const Message& message, const Message& previous) {
    return static_cast<std::uint16_t>(number(message.flow) - number(previous.flow));
}

void put_flow(auto& out, const Message& message, const Message* previous, Layout layout) {
    if (has_step(message, previous)) return out.put(step_to(message, *previous), layout.step_bits);
    const bool high = number(message.flow) >> low_flow_bits != 0;
    out.put_flag(high);
    out.put(number(message.flow), high ? flow_bits : low_flow_bits);
}

FlowId take_flow(BitReader& in, const Message& message, const Message* previous, Layout layout) {
    if (!has_step(message, previous)) return in.take<FlowId>(in.take_flag() ? flow_bits : low_flow_bits);
    return static_cast<FlowId>(static_cast<std::uint16_t>(number(previous->flow) + in.take(layout.step_bits)));
}

/// Of its time left in `brief_time_unit`, or 0 if that goes as a short time.
std::size_t brief_time_bits(const Message& message) {
    return !message.brief || message.life == Life::any ? 0 : message.life == Life::to_128_ms ? 8 : 9;
}

void put_body(auto& out, const Message& message, Instant base) {
    out.put(message.serial, message.brief ? brief_serial_bits : serial_bits);
    if (message.whole_serial) out.put(message.serial / serial_block, serial_block_bits);
    if (const std::size_t bits = brief_time_bits(message); bits > 0) {
        out.put(std::clamp<std::int64_t>((message.expires - base) / brief_time_unit, 0, (1 << bits) - 1), bits);
    } else {
        out.put(TimeLeft::floor(message.expires - base), time_left_bits);
    }
    out.put_bytes(view(message.payload));
}

void take_body(BitReader& in, Instant base, Message& message) {
    message.serial = in.take(message.brief ? brief_serial_bits : serial_bits);
    if (message.whole_serial) message.serial += in.take(serial_block_bits) * serial_block;
    const std::size_t bits = brief_time_bits(message);
    message.expires = base + (bits > 0 ? brief_time_unit * in.take<std::int64_t>(bits)
                                       : TimeLeft::decode(in.take<std::uint32_t>(time_left_bits)));
    for (std::uint8_t& byte : message.payload) byte = in.take_byte();
}

void put_message(auto& out, const Message& message, const Message* previous, const Message* model, Layout layout,
                 Instant base) {
    put_head(out, message, model, layout);
    put_flow(out, message, previous, layout);
    put_body(out, message, base);
    if (!layout.merges || !message.merged) out.put(message.tag, tag_bits);
}

void put_all(auto& out, const MessageList& list, Instant base) {
    if (list.messages.empty()) return;
    Layout layout{.last_hop = list.last_hop, .step_bits = 1};
    Tag merged_tag = 0;
    const Message* previous = nullptr;
    for (const Message& message : list.messages) {
        check(!message.merged || (list.last_hop && message.may_merge()), "only a gateway can part merged tags");
        layout.merges |= message.merged;
        merged_tag ^= message.merged ? message.tag : 0;
        if (has_step(message, previous))
            layout.step_bits = std::max<std::size_t>(layout.step_bits, std::bit_width(step_to(message, *previous)));
        previous = &message;
    }
    out.put_flag(layout.last_hop);
    if (layout.last_hop) out.put_flag(layout.merges);
    if (layout.merges) out.put(merged_tag, tag_bits);
    previous = nullptr;
    const Message* model = nullptr;
    for (const Message& message : list.messages) {
        if (previous == &list.messages.front()) out.put(layout.step_bits - 1, step_width_bits);
        put_message(out, message, std::exchange(previous, &message), model, layout, base);
        model = model_after(message, model);
    }
}

}  // namespace

std::size_t message_bits(const Message& message, const Message* previous) {
    BitCounter counter;
    put_message(counter, message, previous, previous, {}, message.expires);
    return counter.bits;
}

void put_list(BitWriter& out, const MessageList& list, Instant base) { put_all(out, list, base); }

void put_list(BitCounter& out, const MessageList& list, Instant base) { put_all(out, list, base); }

bool take_list(BitReader& in, Instant base, MessageList& list) {
    Messages& messages = list.messages;
    messages.clear();
    const bool any = !in.at_end();
    Layout layout{.last_hop = any && in.take_flag()};
    layout.merges = layout.last_hop && in.take_flag();
    list.last_hop = layout.last_hop;
    list.merged_tag = in.take<Tag>(layout.merges ? tag_bits : 0);
    for (const Message* model = nullptr; !in.at_end(); model = model_after(messages.back(), model)) {
        if (messages.size() == most_messages) return false;
        if (messages.size() == 1) layout.step_bits = 1 + in.take(step_width_bits);
        const Message* previous = messages.empty() ? nullptr : &messages.back();
        Message& message = messages.emplace_back();
        if (!take_head(in, model, layout, message)) return false;
        message.flow = take_flow(in, message, previous, layout);
        take_body(in, base, message);
        message.tag = in.take<Tag>(message.merged ? 0 : tag_bits);
    }
    return in.ok() && any != messages.empty();
}

}  // namespace punctual::mesh::old
