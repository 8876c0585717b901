#include "punctual/mesh/manage/plan_codec.hpp"

#include <bit>

#include "punctual/mesh/manage/bit_fields.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t address_bits = 16;
constexpr std::size_t tick_bits = std::bit_width(cycle_ticks);
constexpr std::size_t hop_bits = 6;
constexpr std::size_t radio_bits = std::bit_width(most_radios - 1U);
constexpr std::size_t channel_count_bits = std::bit_width(most_appointment_channels);
constexpr Scale channel_scale{4, 11};
/// Every power that a radio may have, and 25 dB of power control below the least.
constexpr Scale power_scale{7, -80};
constexpr Scale success_scale{4, 1.0 / 16, 1.0 / 16};
/// No slot is longer, so a longer gap is worth no more.
constexpr Scale gap_scale{6};
constexpr int ticks_per_onward_step = 10;

/// Only gateways have several radios, or more than a few dozen of anything.
struct Widths {
    explicit Widths(bool is_gateway)
        : radio(is_gateway ? radio_bits : 0), slots(is_gateway ? 12 : 7), routes(is_gateway ? 16 : 10) {}
    std::size_t radio;
    std::size_t slots;
    std::size_t routes;
};

void code_channel(auto& io, auto& use) {
    io.field(use.channel, channel_scale);
    io.field(use.power_dbm, power_scale);
    io.field(use.success, success_scale);
}

void code_link(auto& io, auto& link, Widths own, const Timing& timing) {
    io.field(link.neighbour, address_bits);
    io.maybe(link.gateway, [&](auto& group) { io.field(group, std::bit_width(radio_groups)); });
    io.field(link.use, 2);
    const bool up = link.use != Link::Use::down;
    const std::size_t far_radio_bits = Widths(link.gateway.has_value()).radio;
    const auto code_onward = [&](auto& slot) {
        io.field(slot.onward, up ? 9 : 0, ticks_per_onward_step * timing.tick);
    };
    io.field(link.hops, up ? hop_bits : 0);
    io.list(link.appointments, link.use == Link::Use::parent ? 5 : 0, [&](auto& appointment) {
        io.field(appointment.start, tick_bits);
        io.field(appointment.length, tick_bits);
        io.field(appointment.far_radio, far_radio_bits);
        io.list(appointment.channels, channel_count_bits, [&](auto& use) { code_channel(io, use); });
        code_onward(appointment);
    });
    io.list(link.windows, 6, [&](auto& window) {
        io.field(window.start, tick_bits);
        io.field(window.radio, own.radio);
        io.field(window.far_radio, far_radio_bits);
        code_channel(io, window.channel);
        io.field(window.clear_length, gap_scale);
        io.field(window.longest, gap_scale);
        code_onward(window);
    });
}

void code_way(auto& io, auto& way) {
    io.field(way.next, address_bits);
    io.field(way.hops, hop_bits);
}

void code_plan(auto& io, auto& plan, Widths own, const Timing& timing) {
    io.field(plan.ack_power_dbm, power_scale);
    io.list(plan.links, own.slots + 1, [&](auto& link) { code_link(io, link, own, timing); });
    io.list(plan.incoming, own.slots, [&](auto& appointment) {
        io.field(appointment.child, address_bits);
        io.field(appointment.start, tick_bits);
        io.field(appointment.length, tick_bits);
        io.field(appointment.radio, own.radio);
        io.list(appointment.channels, channel_count_bits, [&](auto& channel) { io.field(channel, channel_scale); });
    });
    io.list(plan.windows, own.slots, [&](auto& window) {
        io.field(window.start, tick_bits);
        io.field(window.channel, channel_scale);
        io.field(window.radio, own.radio);
        io.field(window.takes_readings, 1);
    });
    io.list(plan.routes, own.routes, [&](auto& route) {
        io.field(route.flow, address_bits);
        code_way(io, route.way);
        io.maybe(route.detour, [&](auto& way) { code_way(io, way); });
    });
}

/// The scheduler's checker has passed the plan, but with a gateway's idea of this node's radios. Any channel will do,
/// since the plant's may have changed.
bool can_follow(const NodePlan& plan, std::size_t radios) {
    using std::ranges::all_of;
    const auto has_place = [&](const auto& slot) { return slot.start < cycle_ticks && slot.radio < radios; };
    const auto is_sound = [&](const Link& link) {
        return all_of(link.windows, has_place) && all_of(link.appointments, [&](const Appointment& slot) {
                   return slot.start < cycle_ticks && !slot.channels.empty();
               });
    };
    for (std::size_t radio = 0; radio < radios; ++radio) {
        if (std::cmp_greater(std::ranges::count(plan.windows, radio, &Window::radio), most_repeating_windows))
            return false;
    }
    return all_of(plan.links, is_sound) && std::ranges::is_sorted(plan.windows, {}, &Window::start) &&
           all_of(plan.windows, has_place) && all_of(plan.incoming, [&](const IncomingAppointment& slot) {
               return has_place(slot) && !slot.channels.empty();
           });
}

}  // namespace

Buffer encode_plan(const NodePlan& plan, const Timing& timing) {
    Buffer bytes;
    FieldWriter out(bytes);
    const bool is_gateway = plan.links.empty() || plan.links.front().use == Link::Use::down;
    out.field(is_gateway, 1);
    code_plan(out, plan, Widths(is_gateway), timing);
    out.finish();
    return bytes;
}

std::optional<NodePlan> decode_plan(ByteView bytes, Address node, std::size_t radios, const Hardware& hardware) {
    FieldReader in(bytes);
    bool is_gateway = false;
    in.field(is_gateway, 1);
    NodePlan plan{.node = node};
    code_plan(in, plan, Widths(is_gateway), Timing(hardware));
    if (!in.finished() || !can_follow(plan, radios)) return std::nullopt;
    return plan;
}

}  // namespace punctual::mesh
