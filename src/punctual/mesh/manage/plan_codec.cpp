#include "punctual/mesh/manage/plan_codec.hpp"

#include <bit>

#include "punctual/mesh/manage/bit_fields.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t tick_bits = std::bit_width(cycle_ticks);
constexpr std::size_t radio_bits = std::bit_width(most_radios - 1U);
constexpr std::size_t channel_count_bits = std::bit_width(most_appointment_channels);
constexpr Scale channel_scale{4, 11};
/// Every power that a radio may have, and 25 dB of power control below the least.
constexpr Scale power_scale{7, -80};
constexpr Scale success_scale{4, 1.0 / 16, 1.0 / 16};
/// No slot is longer, so a longer gap is worth no more.
constexpr Scale gap_scale{6};
constexpr int ticks_per_onward_step = 10;

/// Names a plan's fields for a `FieldWriter` or a `FieldReader`. Most go as their difference from the last of their
/// kind, since a plan's size decides how long its delivery takes (journal/mesh-plan-delivery.md).
template <class Io>
class PlanCoder {
public:
    PlanCoder(Io& io, Address node, bool is_gateway, const Timing& timing)
        : io_(io),
          own_radio_bits_(is_gateway ? radio_bits : 0),
          address_{{16}, 7, number(node)},
          onward_{{9, 0, static_cast<double>((ticks_per_onward_step * timing.tick).count())}, 4} {}

    void code(auto& plan) {
        io_.field(plan.ack_power_dbm, power_);
        io_.list(plan.links, Small{2}, [&](auto& link) { code_link(link); });
        io_.list(plan.incoming, Small{0}, [&](auto& appointment) {
            io_.field(appointment.child, address_);
            io_.field(appointment.start, tick_bits);
            io_.field(appointment.length, Small{6});
            io_.field(appointment.radio, own_radio_bits_);
            if (own_radio_bits_ > 0) io_.field(appointment.early, Small{0});
            io_.list(appointment.channels, channel_count_bits, [&](auto& one) { io_.field(one, channel_scale); });
        });
        code_windows(plan.windows, Small{3}, [&](auto& window) {
            io_.field(window.channel, channel_scale);
            io_.field(window.radio, own_radio_bits_);
            io_.field(window.takes_readings, 1);
        });
        io_.list(plan.routes, Small{0}, [&](auto& route) {
            io_.field(route.flow, flow_);
            code_way(route.way);
            io_.maybe(route.detour, [&](auto& way) { code_way(way); });
        });
    }

private:
    /// Windows are in the order of their starts, so the more there are, the shorter the gaps between them.
    void code_windows(auto& windows, Small count_code, const auto& each) {
        std::size_t count = windows.size();
        io_.field(count, count_code);
        const Small gap_code{static_cast<std::size_t>(std::bit_width(cycle_ticks / (count + 1) / 2))};
        Tick last = 0;
        io_.items(windows, count, [&](auto& window) {
            auto gap = static_cast<Tick>(window.start - last);
            io_.field(gap, gap_code);
            last = static_cast<Tick>(last + gap);
            if constexpr (std::is_same_v<Io, FieldReader>) window.start = last;
            each(window);
        });
    }

    void code_channel(auto& use) {
        io_.field(use.channel, channel_scale);
        io_.field(use.power_dbm, power_);
        io_.field(use.success, success_);
    }

    void code_link(auto& link) {
        io_.field(link.neighbour, address_);
        io_.maybe(link.gateway, [&](auto& group) { io_.field(group, std::bit_width(radio_groups)); });
        io_.field(link.use, 2);
        const bool up = link.use != Link::Use::down;
        const std::size_t far_radio_bits = link.gateway ? radio_bits : 0;
        if (up) io_.field(link.hops, hops_);
        if (link.use == Link::Use::parent) {
            io_.list(link.appointments, Small{0}, [&](auto& appointment) {
                io_.field(appointment.start, tick_bits);
                io_.field(appointment.length, Small{6});
                io_.field(appointment.far_radio, far_radio_bits);
                if (link.gateway) io_.field(appointment.early, Small{0});
                io_.list(appointment.channels, channel_count_bits, [&](auto& use) { code_channel(use); });
                io_.field(appointment.onward, onward_);
            });
        }
        code_windows(link.windows, Small{2}, [&](auto& window) {
            io_.field(window.radio, own_radio_bits_);
            io_.field(window.far_radio, far_radio_bits);
            code_channel(window.channel);
            Usual& longest = up ? longest_up_ : longest_down_;
            io_.field(window.longest, longest);
            Usual clear = longest;
            io_.field(window.clear_length, clear);
            if (up) io_.field(window.onward, onward_);
        });
    }

    void code_way(auto& way) {
        io_.field(way.next, next_);
        io_.field(way.hops, Small{2});
    }

    Io& io_;
    std::size_t own_radio_bits_;  ///< Only gateways have several radios.
    Near address_;
    Near onward_;
    Near power_{power_scale, 0, static_cast<std::uint64_t>(-power_scale.least)};
    Near success_{success_scale, 1, 14};
    Near hops_{{6}, 1, 3};
    Near flow_{{16}, 5};
    Usual next_{{16}};
    Usual longest_up_{gap_scale};
    Usual longest_down_{gap_scale};
};

/// The scheduler's checker has passed the plan, but with a gateway's idea of this node's radios. Any channel will do,
/// since the plant's may have changed.
bool can_follow(const NodePlan& plan, std::size_t radios) {
    using std::ranges::all_of;
    const auto has_place = [&](const auto& slot) { return slot.start < cycle_ticks && slot.radio < radios; };
    const auto is_sound = [&](const Link& link) {
        return all_of(link.windows, has_place) && all_of(link.appointments, [&](const Appointment& slot) {
                   return slot.start < cycle_ticks && slot.early < cycle_ticks && !slot.channels.empty();
               });
    };
    for (std::size_t radio = 0; radio < radios; ++radio) {
        if (std::cmp_greater(std::ranges::count(plan.windows, radio, &Window::radio), most_repeating_windows))
            return false;
    }
    return all_of(plan.links, is_sound) && std::ranges::is_sorted(plan.windows, {}, &Window::start) &&
           all_of(plan.windows, has_place) && all_of(plan.incoming, [&](const IncomingAppointment& slot) {
               return has_place(slot) && slot.early < cycle_ticks && !slot.channels.empty();
           });
}

}  // namespace

Buffer encode_plan(const NodePlan& plan, const Timing& timing) {
    Buffer bytes;
    FieldWriter out(bytes);
    const bool is_gateway = plan.links.empty() || plan.links.front().use == Link::Use::down;
    out.field(is_gateway, 1);
    PlanCoder(out, plan.node, is_gateway, timing).code(plan);
    out.finish();
    return bytes;
}

std::optional<NodePlan> decode_plan(ByteView bytes, Address node, std::size_t radios, const Hardware& hardware) {
    FieldReader in(bytes);
    bool is_gateway = false;
    in.field(is_gateway, 1);
    NodePlan plan{.node = node};
    PlanCoder(in, node, is_gateway, Timing(hardware)).code(plan);
    if (!in.finished() || !can_follow(plan, radios)) return std::nullopt;
    return plan;
}

}  // namespace punctual::mesh
