#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "punctual/controller/history/store_witness.hpp"
#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/terms.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/controller/wire_lag.hpp"
#include "punctual/core/quorum.hpp"
#include "punctual/wire/control.hpp"
#include "punctual/wire/wire.hpp"

namespace punctual::control {

struct GatewayLink {
    LinkId link{};
    Address gateway{};
    PeerClock clock;
    Instant linked_at;
    Instant pulse_at;  ///< Or when the link came up.
    bool ready = false;
    Instant ready_at;  ///< When it was last known to be, or when the link came up.
    WireLag lag;
    bool parting = false;         ///< As in `wire::Pulse`.
    bool wants_statuses = false;  ///< Likewise.
    bool has_heard_devices = false;
    bool gave_lists = false;
    bool gave_checkpoints = false;
    std::optional<wire::Custody> custody;  ///< Once it has given them all.
    bool owes_checkpoints = false;         ///< It has offered some that have yet to come.
    bool vouched = false;                  ///< The past was read on its word.
    std::string trouble;
    std::string renewal_warning;
    wire::DiskReport disk;
    std::vector<wire::StoreMark> peers_marks;  ///< As in `wire::Pulse`. Only a client that may command is told.
    std::uint32_t load = 0;
    std::optional<UtcTime> date;  ///< These three are of its last pulse.
    Duration date_error{};
    std::vector<wire::DateStep> date_steps;
    /// Its directory, if that has other lists than the controller's and no higher version.
    std::shared_ptr<const Directory> other_lists;
    Instant other_lists_since;
    /// Of each device, by its address, in the lists that it last gave. It hears only those transmitters.
    std::vector<std::uint32_t> hardware;

    /// The link has worked both ways within the last second.
    [[nodiscard]] bool answering(Instant now) const { return clock.answered().value_or(long_ago) + 1s > now; }
    /// All that the gateway had by then, it has sent before its last message.
    [[nodiscard]] Instant current_to() const { return clock.answered().value_or(linked_at); }
    /// Nothing has come for so long that nothing is to be expected.
    [[nodiscard]] bool dead(Instant now) const { return now - pulse_at > 1500ms; }
    /// It has not missed two pulses running.
    [[nodiscard]] bool is_pulsing(Instant now) const { return now - pulse_at < 250ms; }
    [[nodiscard]] bool prompt(Instant now) const { return answering(now) && is_pulsing(now); }
    [[nodiscard]] bool working(Instant now) const { return ready && prompt(now); }
};

/// A controller's links, and what they show of the gateways' health.
class GatewayLinks {
public:
    /// Only a controller that `promises` needs a majority of the gateways.
    GatewayLinks(Wire& wire, bool promises) : wire_(wire), promises_(promises) {}

    void set_quorum(Instant now, const Quorum& quorum);

    /// Replaces any other link to the same gateway.
    void add(Instant now, LinkId link, Address gateway, wire::Hello hello);
    void on_link_down(Instant now, LinkId link);
    void close(LinkId link);
    /// Closes it, with the reason that `refusal` then gives.
    void shun(Instant now, const GatewayLink& link, std::string why);
    /// Returns true if a majority answers again, after so long that others may have promised without this controller.
    bool on_pulse(Instant now, GatewayLink& from, const wire::Pulse& pulse);
    /// Returns whether it had read the past before, and has not been away since.
    bool on_custody(Instant now, GatewayLink& from, const wire::Custody& custody);
    void beat(Instant now);

    [[nodiscard]] GatewayLink* find(LinkId link);
    [[nodiscard]] const GatewayLink* find(Address gateway) const;
    /// Whether the gateway has stopped in order, and has had no link since.
    [[nodiscard]] bool has_parted(Address gateway) const;
    /// Whether it stopped in order so lately that this may be a planned restart, which is still under way.
    [[nodiscard]] bool is_restarting(Instant now, Address gateway) const;
    [[nodiscard]] const std::vector<GatewayLink>& all() const { return links_; }
    /// Up to `count` gateways that are ready and prompt, or failing those, answering. Calls take them in turn.
    std::vector<LinkId> choose(Instant now, std::size_t count);

    [[nodiscard]] const Quorum& quorum() const { return quorum_; }
    /// The set of the gateways that have such a link, as `Quorum` takes it.
    [[nodiscard]] auto with_link(auto test) const {
        return [this, test](Address gateway) {
            const GatewayLink* link = find(gateway);
            return link != nullptr && std::invoke(test, *link);
        };
    }
    /// All that have given their checkpoints, if a majority of the listed ones has and is answering. Otherwise none.
    [[nodiscard]] std::vector<LinkId> custodians(Instant now) const;
    /// A majority has answered beats that were sent no earlier than this.
    [[nodiscard]] Instant majority_answered() const { return majority_answered_; }
    /// By how much the last answer was slower than one by a short wire can be.
    [[nodiscard]] Duration long_wire() const { return std::max(heard_ - answered_, 0us); }
    /// It has had the checkpoints of enough whole gateways to have met every one that was ever kept, and has not been
    /// without a majority since.
    [[nodiscard]] bool has_read_past() const { return has_read_past_; }

    /// Whether any carries messages, if not enough of them to promise.
    [[nodiscard]] bool serve(Instant now) const;
    /// What keeps every flow from being admitted, if anything does.
    Cause trouble(Lookout& lookout) const;
    /// The same, before it has lasted long enough to count.
    [[nodiscard]] Cause doubt(Instant now) const;
    /// Whether this gateway has not been ready for so long that the flows that it carries must be marked.
    bool stores_nothing(Lookout& lookout, Address gateway) const;
    /// Why this gateway has lately turned the controller away, if it has. It sends only pulses, which say why, and then
    /// closes the link.
    [[nodiscard]] std::string refusal(Instant now, Address gateway) const;
    /// When it last did.
    [[nodiscard]] Instant refused_at(Address gateway) const;
    /// A gateway that has, while none serves the controller.
    [[nodiscard]] std::optional<Address> refuser(Instant now) const;
    /// The lists that the plant has gone back to: for some time, no gateway that answers has had the controller's.
    [[nodiscard]] std::shared_ptr<const Directory> other_lists(Instant now) const;
    /// Call it when the controller takes a directory.
    void on_directory(const Directory& directory);
    /// What a gateway that is not ready says about it.
    [[nodiscard]] const GatewayLink* troubled(Instant now) const;
    /// Whether a gateway has stopped working within the time that its devices take to move.
    [[nodiscard]] bool lost_one(Instant now) const { return now < lost_at_ + 5s; }
    /// Whether that has only just happened, so that what was on its way there is still turning out lost.
    [[nodiscard]] bool failing_over(Instant now) const;
    /// Since when gateways have been heard without a break. Only silence within that time says anything of others.
    [[nodiscard]] Instant listening_since(Instant now) const;
    /// The same of one gateway, whichever links it came by. Never unless it is prompt.
    [[nodiscard]] Instant listening_since(Instant now, Address gateway) const;
    /// When gateways were first heard again, after a silence that was long enough to mark every flow.
    [[nodiscard]] Instant back_at() const { return back_at_; }
    /// The last such time at which they had all restarted, and were not merely out of reach.
    [[nodiscard]] Instant blackout_ended_at() const { return blackout_ended_at_; }

    [[nodiscard]] StoreWitness& witness() { return witness_; }

    void flush(LinkId link) { wire_.flush(link); }
    template <class Message>
    void send(LinkId link, const Message& message) {
        wire_.send(link, encode_message<wire::ToGateway>(buffer_, message));
    }
    template <class Message>
    void send(const std::vector<LinkId>& links, const Message& message) {
        const ByteView bytes = encode_message<wire::ToGateway>(buffer_, message);
        for (const LinkId link : links) wire_.send(link, bytes);
    }
    /// To `copies` gateways, taken in turn, each with its own clock's reading in `sent_after`.
    template <class Message>
    void send_dated(Instant now, std::size_t copies, Message& message) {
        for (const LinkId link : choose(now, copies)) {
            message.sent_after = find(link)->clock.earliest_there(now);
            send(link, message);
        }
    }

private:
    /// A time in which a gateway was heard without a break.
    struct Unbroken {
        Instant from;
        Instant until = long_ago;
    };

    struct Parting {
        Instant at;
        bool is_back = false;
    };

    void remove(LinkId link);
    void forget_past_if_away(Instant now);
    void read_past(Instant now);
    [[nodiscard]] std::ptrdiff_t count_working(Instant now) const;
    [[nodiscard]] Cause which_trouble(Instant now) const;

    Wire& wire_;
    bool promises_;
    Quorum quorum_;
    bool has_read_past_ = false;
    Instant read_past_at_ = long_ago;
    Instant majority_answered_ = long_ago;
    Instant majority_heard_ = long_ago;                            ///< The same, but for the delay of a long wire.
    std::vector<GatewayLink> links_;                               ///< One a gateway, by address.
    std::map<Address, std::pair<std::string, Instant>> refusals_;  ///< Why, and when.
    std::map<Address, Unbroken> listening_;
    std::map<Address, Parting> partings_;
    StoreWitness witness_;
    Buffer buffer_;
    std::size_t turn_ = 0;
    std::ptrdiff_t working_ = 0;
    Instant lost_at_ = long_ago;
    Instant first_lost_at_ = long_ago;  ///< Of losses that each came while `lost_one`.
    Instant answered_ = long_ago;
    Instant heard_ = long_ago;  ///< The same, but for the delay of a long wire.
    Instant answered_ready_ = long_ago;
    Instant back_at_ = long_ago;
    Instant blackout_ended_at_ = long_ago;
    Instant listening_since_ = never;
};

}  // namespace punctual::control
