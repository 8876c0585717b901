#pragma once

#include "punctual/radio/radio.hpp"

namespace punctual::mesh {

/// Takes every command, and does nothing.
struct InertRadio : Radio {
    void listen(Channel /*channel*/) override {}
    void open_window(const ReceiveWindow& /*window*/) override {}
    void load_windows(const WindowTable& /*table*/) override {}
    void set_overhearing(bool /*all_frames*/) override {}
    void join_group(std::optional<Address> /*group*/) override {}
    void load_ack(const AckBody& /*body*/, float /*power_dbm*/) override {}
    void load_key(const Key& /*key*/) override {}
    void transmit(const Transmission& /*transmission*/) override {}
    void cancel() override {}
    void measure_energy(Channel /*channel*/) override {}
};

}  // namespace punctual::mesh
