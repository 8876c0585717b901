#pragma once

#include "punctual/mesh/join/planned_opening.hpp"

namespace punctual::mesh {

/// Sends a node's beacons: those of the timetable, answers to calls, and announcements.
///
/// An announcement is a beacon on each channel in turn. It reaches the neighbours that have no time or another epoch's,
/// wherever they listen, so a new epoch floods a plant and no channel is needed more than another.
class BeaconSender final : public RadioUser {
public:
    explicit BeaconSender(JoinState& state) : state_(state) {}

    /// Call it when the time is new, or has jumped.
    void restart();
    /// Unless it is `to_each`, it is not repeated where others will reach those that have missed it.
    void announce(Instant now, bool to_each = true);
    [[nodiscard]] bool is_announcing() const { return announcement_ && announcement_->passes == 0; }

    /// Scheduled beacons carry this notice until it is useless.
    void repeat(const Parcel& notice);

    /// Sends one beacon on this channel, in the next gap.
    void greet(Instant now, Channel channel);
    void on_call(Instant now, std::size_t radio, const Reception& reception, const Call& call);
    /// A neighbour has answered a call.
    void on_answer(Instant now, Challenge challenge);

    Instant run(Instant now);
    /// When the next of the timetable's beacons begins.
    [[nodiscard]] Instant next_scheduled() const { return scheduled_ ? state_.local(scheduled_->at) : never; }

private:
    struct Answer {
        Challenge challenge{};
        std::size_t radio = 0;
        Channel channel = 11;
        Instant at;
        Instant latest;
        bool to_all = false;  ///< Whether the call was.
        std::optional<Address> in_window_of;
    };
    struct Announcement {
        bool to_each = false;
        Instant at;
        std::size_t place = 0;  ///< In the band.
        std::size_t sent = 0;   ///< In this pass.
        int passes = 0;
    };

    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override;
    Instant run_scheduled(Instant now);
    Instant run_answer(Instant now);
    Instant answer_in(Instant now, const PlannedOpening& opening);
    Instant run_announcement(Instant now);
    /// Sends a beacon that has no slot, unless the radio is needed. It waits for a gap in the plan only if one begins
    /// by
    /// `latest`. Returns when to try again, or nothing if it went.
    std::optional<Instant> send_soon(Instant now, Instant latest, std::size_t radio, Channel channel,
                                     std::optional<Challenge> answers);
    void send(Instant now, std::size_t radio, Channel channel, NetworkTime at, std::optional<Challenge> answers);

    /// From its first bit until the radio can send again.
    [[nodiscard]] Duration length() const;

    JoinState& state_;

    Instant rested_at_;  ///< The end of the interframe space after the last beacon.
    std::optional<Timetable::BeaconSlot> scheduled_;
    std::optional<Answer> answer_;
    std::optional<Challenge> last_called_;
    std::optional<Announcement> announcement_;
    SealedNotice notice_;
    NetworkTime notice_until_;
    std::optional<Epoch> notice_epoch_;
};

/// How long a caller listens for answers.
Duration answer_time(const Timing& timing);

}  // namespace punctual::mesh
