#pragma once

#include <utility>
#include <vector>

#include "punctual/core/check.hpp"
#include "punctual/core/hot_memory.hpp"
#include "punctual/radio/radio.hpp"

namespace punctual::mesh {

/// A part of a node that sends frames.
class RadioUser {
public:
    virtual ~RadioUser() = default;
    virtual void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) = 0;
};

/// A node's radios, which the data plane shares with beacons and joining. A radio takes one transmission at a time, so
/// each user orders its frame as late as it safely can.
///
/// The other orders are divided. `listen` and `measure_energy` are joining's, and `load_windows` is the data plane's.
/// Each may have one `open_window` pending. `load_ack` is the data plane's while it runs a plan, and joining's before.
class SharedRadios {
public:
    explicit SharedRadios(std::vector<Radio*> radios) : radios_(std::move(radios)), users_(radios_.size()) {}

    [[nodiscard]] std::size_t count() const { return radios_.size(); }
    /// For every order but `transmit`.
    Radio& operator[](std::size_t radio) { return *radios_.at(radio); }
    [[nodiscard]] bool is_sending(std::size_t radio) const { return users_.at(radio) != nullptr; }

    void transmit(std::size_t radio, const Transmission& transmission, RadioUser& user) {
        check(!is_sending(radio), "a radio takes one transmission at a time");
        users_[radio] = &user;
        radios_[radio]->transmit(transmission);
    }
    /// A gateway that has taken another start's place may be told of that one's last frame.
    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) {
        if (RadioUser* user = std::exchange(users_.at(radio), nullptr)) user->on_transmit_done(now, radio, result);
    }

    void list_hot_memory(HotMemory& hot) const { hot.add_items(radios_, users_); }

private:
    std::vector<Radio*> radios_;
    std::vector<RadioUser*> users_;
};

}  // namespace punctual::mesh
