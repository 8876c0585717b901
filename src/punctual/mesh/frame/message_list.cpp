#include "punctual/mesh/frame/message_list.hpp"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "punctual/core/check.hpp"
#include "punctual/mesh/frame/exp_golomb.hpp"
#include "punctual/mesh/frame/short_time.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t serial_bits = std::countr_zero(serial_block);
constexpr std::size_t brief_serial_bits = std::countr_zero(serial_page);
constexpr std::size_t serial_block_bits = 64 - serial_bits;
constexpr std::size_t id_bits = 16;
constexpr std::size_t tag_bits = byte_bits * tag_bytes;
constexpr std::size_t tenure_bits = 4;
/// A first flow below 4,096 takes 13 bits, and a payload's length up to 8 takes 4.
constexpr std::size_t flow_order = 12;
constexpr std::size_t length_order = 3;
constexpr std::size_t step_order_bits = 4;
constexpr std::size_t bare_proof_bits = 2;
/// Between the flows of a full frame, among some thousands.
constexpr std::size_t usual_step_bits = 9;

/// Stands for the kind of a command that is `long_lived` and not spare.
constexpr Kind long_command{number(Kind::spare_command) + 1};

/// A message's head begins with as many zeros as its form's place here.
enum class Form : std::uint8_t {
    plain,  ///< A brief reading that follows the frame's `Pattern`.
    reading,
    proof,
    other,
};

/// What a relay must know of a message's flow and of its way so far.
struct Terms {
    std::uint8_t q_class = 0;
    Life life = Life::any;
    bool urgent = false;
    bool extra = false;
    std::optional<Address> weak_hop;

    bool operator==(const Terms&) const = default;
};

/// What a frame's plain readings share. It goes on the air with the first of them.
struct Pattern {
    Terms terms;
    std::size_t least_length = 0;
    std::size_t length_bits = 0;  ///< For what each payload has beyond the least.
};

/// What holds for all the messages of a frame.
struct Layout {
    bool last_hop = false;
    bool merges = false;
    std::size_t step_order = 0;
    Pattern pattern;
};

Terms terms_of(const Message& message, bool last_hop) {
    const bool is_proof = message.kind == Kind::proof;
    if (!last_hop)
        return {is_proof ? std::uint8_t{0} : message.q_class, message.life, message.urgent, message.extra,
                message.weak_hop};
    // A gateway needs to know only of the extra proofs that a grant would put last.
    return {.life = is_proof ? Life::any : message.life,
            .extra = message.extra && message.tenure != Tenure::heavy_newcomer,
            .weak_hop = message.weak_hop};
}

bool goes_brief(const Message& message) { return message.brief || (message.clipped && message.merged); }

/// To a gateway, a vital reading that has come in time is like any other.
bool may_be_plain(const Message& message, bool merges) {
    const bool is_usual = message.kind == Kind::reading || (message.kind == Kind::vital_reading && !message.brief);
    return goes_brief(message) && is_usual && message.merged == merges;
}

Form form_of(const Message& message, const Layout& layout) {
    if (may_be_plain(message, layout.merges) && terms_of(message, layout.last_hop) == layout.pattern.terms)
        return Form::plain;
    return message.is_reading() ? Form::reading : message.kind == Kind::proof ? Form::proof : Form::other;
}

std::uint16_t step_between(const Message& previous, const Message& message) {
    return static_cast<std::uint16_t>(number(message.flow) - number(previous.flow));
}

Layout layout_of(const MessageList& list) {
    const Messages& messages = list.messages;
    Layout layout{.last_hop = list.last_hop, .merges = std::ranges::any_of(messages, &Message::merged)};
    // Boyer and Moore's vote finds the terms that most have.
    int votes = 0;
    for (const Message& message : messages) {
        if (!may_be_plain(message, layout.merges)) continue;
        const Terms terms = terms_of(message, list.last_hop);
        if (votes == 0) layout.pattern.terms = terms;
        votes += terms == layout.pattern.terms ? 1 : -1;
    }
    std::size_t least = max_payload_bytes;
    std::size_t most = 0;
    std::size_t step_bits = 0;
    const Message* previous = &messages.front();
    for (const Message& message : messages) {
        step_bits += std::bit_width(step_between(*std::exchange(previous, &message), message));
        if (form_of(message, layout) != Form::plain) continue;
        least = std::min(least, message.payload.size());
        most = std::max(most, message.payload.size());
    }
    layout.pattern.least_length = least;
    layout.pattern.length_bits = std::bit_width(most - std::min(least, most));
    layout.step_order = std::min(step_bits / std::max<std::size_t>(messages.size() - 1, 1), id_bits - 1);
    return layout;
}

/// The code of a message's time left: so many bits of one unit, or without a unit, a `TimeLeft`.
struct TimeCode {
    std::size_t bits = 10;
    Duration unit{};
};

TimeCode time_code(const Message& message) {
    if (message.kind == Kind::proof) return {8, notice_life / 250};
    if (message.kind > Kind::spare_reading || message.life == Life::any) return {};
    return {message.life == Life::to_128_ms ? 8U : 9U, brief_time_unit};
}

/// A gateway has no need of a message's rank and q, and most proofs say only whether they are vital.
bool has_q(const Message& message, const Layout& layout) { return !layout.last_hop && message.kind != Kind::proof; }
bool has_life(const Message& message, const Layout& layout) {
    return message.is_reading() || (message.kind == Kind::proof && !layout.last_hop);
}
bool is_ranked(const Message& message, const Layout& layout) {
    return has_q(message, layout) || (!layout.last_hop && message.extra);
}

template <class Out>
class ListWriter {
public:
    ListWriter(Out& out, const MessageList& list, Instant base) : out_(out), layout_(layout_of(list)), base_(base) {
        out_.put_flag(layout_.last_hop);
        if (layout_.last_hop) out_.put_flag(layout_.merges);
        Tag merged_tag = 0;
        for (const Message& message : list.messages) {
            check(!message.merged || (list.last_hop && message.may_merge()), "only a gateway can part merged tags");
            merged_tag ^= message.merged ? message.tag : 0;
        }
        if (layout_.merges) out_.put(merged_tag, tag_bits);
    }

    void put(const Message& message) {
        if (count_ == 1) out_.put(layout_.step_order, step_order_bits);
        put_exp_golomb(out_, static_cast<std::uint16_t>(number(message.flow) - number(flow_)),
                       count_++ == 0 ? flow_order : layout_.step_order);
        flow_ = message.flow;
        const Form form = form_of(message, layout_);
        out_.put(0, number(form));
        if (form != Form::other) out_.put_flag(true);
        form == Form::plain ? put_plain_head(message) : put_head(message, form);
        if (is_ranked(message, layout_)) put_rank(message);
        put_body(message);
    }

private:
    void put_terms(const Message& message) {
        const Terms terms = terms_of(message, layout_.last_hop);
        if (has_q(message, layout_)) out_.put(terms.q_class, 2);
        if (has_life(message, layout_)) out_.put_flag(terms.life != Life::any);
        if (message.is_reading() && terms.life != Life::any) out_.put_flag(terms.life == Life::to_256_ms);
        const bool is_unusual = terms.urgent || terms.extra || terms.weak_hop;
        out_.put_flag(is_unusual);
        if (!is_unusual) return;
        out_.put_flag(terms.urgent);
        if (message.kind == Kind::proof) out_.put_flag(terms.extra);
        out_.put_flag(terms.weak_hop.has_value());
        if (terms.weak_hop) out_.put(number(*terms.weak_hop), id_bits);
    }

    void put_plain_head(const Message& message) {
        const Pattern& pattern = layout_.pattern;
        if (!std::exchange(has_pattern_, true)) {
            put_terms(message);
            put_exp_golomb(out_, pattern.least_length - 1, length_order);
            put_exp_golomb(out_, pattern.length_bits, 0);
        }
        out_.put(message.payload.size() - pattern.least_length, pattern.length_bits);
    }

    void put_head(const Message& message, Form form) {
        if (form == Form::reading) {
            // No late reading is brief, so that code stands for a probe.
            out_.put(number(message.probe ? Kind::late_reading : message.kind), 2);
            out_.put_flag(goes_brief(message) || message.probe);
        } else if (form == Form::other) {
            const Kind kind = message.kind == Kind::command && message.long_lived ? long_command : message.kind;
            out_.put(number(kind) - number(Kind::receipt), 2);
            out_.put_flag(message.whole_serial || message.bundled);
            if (kind == Kind::spare_command) out_.put_flag(message.long_lived);
        }
        put_terms(message);
        if (layout_.merges && message.may_merge()) out_.put_flag(message.merged);
        if (form == Form::proof && message.merged) out_.put_flag(message.clipped);
        if (form == Form::proof && !layout_.last_hop && !message.extra) out_.put_flag(message.priority > 0);
        if (form == Form::proof) out_.put_flag(is_bare_proof(message));
        if (!is_bare_proof(message)) put_exp_golomb(out_, message.payload.size() - 1, length_order);
    }

    void put_rank(const Message& message) {
        const std::pair rank(message.priority, message.tenure);
        const auto before = std::exchange(rank_, rank);
        out_.put_flag(before == rank);
        if (before == rank) return;
        out_.put(message.priority, 2);
        out_.put_flag(message.tenure == Tenure::single);
        if (message.tenure != Tenure::single)
            out_.put(number(message.tenure) - (message.tenure > Tenure::single ? 1 : 0), tenure_bits);
    }

    void put_body(const Message& message) {
        out_.put(message.serial, goes_brief(message) ? brief_serial_bits : serial_bits);
        if (message.whole_serial) out_.put(message.serial / serial_block, serial_block_bits);
        const auto [bits, unit] = time_code(message);
        const Duration left = message.expires - base_;
        out_.put(unit > 0us ? std::clamp<std::int64_t>(left / unit, 0, (1 << bits) - 1) : TimeLeft::floor(left), bits);
        is_bare_proof(message) ? out_.put(message.payload[0], bare_proof_bits) : out_.put_bytes(view(message.payload));
        if (!message.merged) out_.put(message.tag, tag_bits);
    }

    Out& out_;
    const Layout layout_;
    const Instant base_;
    std::size_t count_ = 0;
    FlowId flow_{};
    bool has_pattern_ = false;
    std::pair<std::uint8_t, Tenure> rank_{0, Tenure::single};
};

class ListReader {
public:
    ListReader(BitReader& in, Instant base, MessageList& list) : in_(in), base_(base) {
        list.last_hop = layout_.last_hop = in_.take_flag();
        layout_.merges = layout_.last_hop && in_.take_flag();
        list.merged_tag = in_.take<Tag>(layout_.merges ? tag_bits : 0);
    }

    /// False if it is malformed.
    bool take(Message& message) {
        if (count_ == 1) layout_.step_order = in_.take(step_order_bits);
        const std::uint64_t step = take_exp_golomb(in_, count_++ == 0 ? flow_order : layout_.step_order);
        message.flow = flow_ = static_cast<FlowId>(static_cast<std::uint16_t>(number(flow_) + step));
        Form form = Form::plain;
        while (form != Form::other && !in_.take_flag()) form = static_cast<Form>(number(form) + 1);
        const std::size_t length = form == Form::plain ? take_plain_head(message) : take_head(message, form);
        if (length > max_payload_bytes) return false;
        if (is_ranked(message, layout_)) take_rank(message);
        take_body(message, length);
        return true;
    }

private:
    Terms take_terms(const Message& message) {
        Terms terms{.q_class = in_.take<std::uint8_t>(has_q(message, layout_) ? 2 : 0)};
        if (has_life(message, layout_) && in_.take_flag())
            terms.life = !message.is_reading() || in_.take_flag() ? Life::to_256_ms : Life::to_128_ms;
        if (!in_.take_flag()) return terms;
        terms.urgent = in_.take_flag();
        terms.extra = message.kind == Kind::proof && in_.take_flag();
        if (in_.take_flag()) terms.weak_hop = in_.take<Address>(id_bits);
        return terms;
    }

    static void set_terms(Message& message, const Terms& terms) {
        message.q_class = terms.q_class;
        message.life = terms.life;
        message.urgent = terms.urgent;
        message.extra = terms.extra;
        message.weak_hop = terms.weak_hop;
    }

    /// Returns the payload's length.
    std::size_t take_plain_head(Message& message) {
        Pattern& pattern = layout_.pattern;
        if (!std::exchange(has_pattern_, true)) {
            pattern.terms = take_terms(message);
            pattern.least_length = take_exp_golomb(in_, length_order) + 1;
            pattern.length_bits = std::min(take_exp_golomb(in_, 0), byte_bits);
        }
        set_terms(message, pattern.terms);
        message.brief = true;
        message.merged = layout_.merges;
        return pattern.least_length + in_.take(pattern.length_bits);
    }

    /// Returns the payload's length, or 0 for a bare proof.
    std::size_t take_head(Message& message, Form form) {
        message.kind = Kind::proof;
        if (form == Form::reading) {
            message.kind = in_.take<Kind>(2);
            (message.kind == Kind::late_reading ? message.probe : message.brief) = in_.take_flag();
            if (message.probe) message.kind = Kind::reading;
        } else if (form == Form::other) {
            const auto kind = static_cast<Kind>(number(Kind::receipt) + in_.take(2));
            message.kind = kind == long_command ? Kind::command : kind;
            (message.goes_down() ? message.whole_serial : message.bundled) = in_.take_flag();
            message.long_lived = kind == Kind::spare_command ? in_.take_flag() : kind == long_command;
        }
        set_terms(message, take_terms(message));
        message.merged = layout_.merges && message.may_merge() && in_.take_flag();
        if (form == Form::proof && message.merged) message.brief = in_.take_flag();
        if (form == Form::proof && !layout_.last_hop && !message.extra && in_.take_flag())
            message.priority = lowest_priority;
        return form == Form::proof && in_.take_flag() ? 0 : take_exp_golomb(in_, length_order) + 1;
    }

    void take_rank(Message& message) {
        if (!in_.take_flag()) {
            rank_ = {in_.take<std::uint8_t>(2), Tenure::single};
            if (!in_.take_flag()) {
                const std::uint64_t code = in_.take(tenure_bits);
                rank_.second = static_cast<Tenure>(code + (code >= number(Tenure::single) ? 1 : 0));
            }
        }
        std::tie(message.priority, message.tenure) = rank_;
    }

    void take_body(Message& message, std::size_t length) {
        message.serial = in_.take(message.brief ? brief_serial_bits : serial_bits);
        if (message.whole_serial) message.serial += in_.take(serial_block_bits) * serial_block;
        const auto [bits, unit] = time_code(message);
        const auto left = in_.take<std::uint32_t>(bits);
        message.expires = base_ + (unit > 0us ? unit * left : TimeLeft::decode(left));
        message.payload.resize(std::max<std::size_t>(length, 1), boost::container::default_init);
        for (std::uint8_t& byte : message.payload)
            byte = in_.take<std::uint8_t>(length > 0 ? byte_bits : bare_proof_bits);
        message.tag = in_.take<Tag>(message.merged ? 0 : tag_bits);
    }

    BitReader& in_;
    Layout layout_;
    const Instant base_;
    std::size_t count_ = 0;
    FlowId flow_{};
    bool has_pattern_ = false;
    std::pair<std::uint8_t, Tenure> rank_{0, Tenure::single};
};

void put_all(auto& out, const MessageList& list, Instant base) {
    if (list.messages.empty()) return;
    ListWriter writer(out, list, base);
    for (const Message& message : list.messages) writer.put(message);
}

}  // namespace

bool is_bare_proof(const Message& message) {
    return message.kind == Kind::proof && message.payload.size() == 1 && message.payload[0] >> bare_proof_bits == 0;
}

std::size_t encoded_bits(const Message& message, const Message* previous) {
    MessageList list{.messages = {message}};
    list.messages.front().merged = false;
    BitCounter counter;
    ListWriter writer(counter, list, message.expires);
    if (previous != nullptr) writer.put(list.messages.front());
    // A second copy's step takes its order, and one bit.
    counter.bits = previous != nullptr ? usual_step_bits - step_order_bits - 1 : 0;
    writer.put(list.messages.front());
    return counter.bits;
}

void put_messages(BitWriter& out, const MessageList& list, Instant base) { put_all(out, list, base); }

void put_messages(BitCounter& out, const MessageList& list, Instant base) { put_all(out, list, base); }

bool take_messages(BitReader& in, Instant base, MessageList& list) {
    list = {};
    if (in.at_end()) return in.ok();
    ListReader reader(in, base, list);
    while (!in.at_end()) {
        if (list.messages.size() == most_messages || !reader.take(list.messages.emplace_back())) return false;
    }
    return in.ok() && !list.messages.empty();
}

}  // namespace punctual::mesh
