#pragma once

#include "punctual/core/evidence.hpp"

namespace punctual::control {

/// A relay can play a dead device's readings or receipts again with new ages, as signs of life. But serials rise, so no
/// message was sent after one with the same or a higher serial had come.
class ReplayFilter {
public:
    [[nodiscard]] bool passes(Instant now, const Arrival& arrival) {
        return arrivals_.passes(now, arrival.serial, arrival.sent_after);
    }

    [[nodiscard]] bool passes(Instant now, const Proof& proof) {
        // The seal of a device's own proof covers its time, so that one may show that the serials have gone back.
        if (proof.path || proof.verdict || proof.short_gap) {
            for (Highest* highest : {&arrivals_, &proofs_}) {
                if (proof.sent_after > highest->came_at) highest->next = std::min(highest->next, proof.next_serial);
            }
            return true;
        }
        // A gateway makes the others out of readings and receipts, and gives them those serials.
        return !arrivals_.refutes(proof.next_serial, proof.sent_after) &&
               proofs_.passes(now, proof.next_serial, proof.sent_after);
    }

private:
    struct Highest {
        Serial next = 0;
        Instant came_at;  ///< The message before `next`.

        [[nodiscard]] bool refutes(Serial serial, Instant sent_after) const {
            return serial < next && sent_after > came_at;
        }
        bool passes(Instant now, Serial serial, Instant sent_after) {
            if (refutes(serial, sent_after)) return false;
            if (serial >= next) *this = {serial + 1, now};
            return true;
        }
    };

    Highest arrivals_;
    Highest proofs_;
};

}  // namespace punctual::control
