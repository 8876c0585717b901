#pragma once

#include <unordered_map>

#include "punctual/air/air.hpp"
#include "punctual/host/delays.hpp"
#include "punctual/host/radio_protocol.hpp"
#include "punctual/net/link.hpp"
#include "punctual/net/loop.hpp"

namespace punctual::live {

/// Runs the radio model against the wall clock, and is the radio of every host that attaches.
/// It never slows its clock: when it falls behind, hosts hear of events late, as they would from a slow chip.
class AirServer final : private AirListener {
public:
    /// The radio model of one list of nodes.
    struct Model {
        Model(Plant given, std::uint64_t seed, AirListener& listener);

        Plant plant;
        Air air;
    };

    AirServer(net::Loop& loop, const Plant& plant, const Scenario& scenario);
    ~AirServer() override;

    /// Makes `zero` the scenario's 0. With `polled`, the owner calls `catch_up` all the time, and no timer is set.
    void start(net::MachineTime zero, bool polled);
    /// A host on a local socket may be any node. Over TLS, a gateway may be only itself, and a device host any device.
    void accept(std::unique_ptr<net::Link> link);
    void set_paused(Address node, bool paused);
    /// Does the model's work up to now.
    void catch_up();

    /// May be called on any thread. `plant` must have the nodes of the model in use, in their places, and may have
    /// more.
    [[nodiscard]] std::unique_ptr<Model> build(const Plant& plant);
    /// Returns the old model. Radios keep their settings, lose their windows, and the transmissions under way fail.
    std::unique_ptr<Model> replace(std::unique_ptr<Model> model);

    /// Of the model in use.
    [[nodiscard]] const AirCounters& counters() const { return model_->air.counters(); }
    [[nodiscard]] std::uint64_t frames() const { return earlier_frames_ + counters().frames; }
    /// From each frame or result that a host was told of until the model had got there, since the last call.
    host::Delays take_lags() { return std::exchange(lags_, {}); }

private:
    struct Host;

    void on_frame(TrueTime now, RadioPlace place, const Reception& reception) override;
    void on_transmit_done(TrueTime now, RadioPlace place, const TransmitResult& result) override;
    void on_energy(TrueTime now, RadioPlace place, Channel channel, float dbm) override;
    void on_window_failed(TrueTime now, RadioPlace place, const WindowFailure& failure) override;
    template <class Event>
    void tell(TrueTime at, RadioPlace place, Event event);

    void on_message(Host& host, ByteView bytes);
    void attach(Host& host, const host::Attach& request);
    /// Learns which node the host is, which does not give it the radios yet.
    void greet(Host& host, const host::Attach& request);
    [[nodiscard]] bool is_attached(const Host& host) const;
    void on_beat(Host& host, const ClockBeat& beat);
    void obey(Host& host, const host::RadioCommand& command);
    void dismiss(Host& host, const std::string& reason);
    void set_timer();
    void list_nodes();
    void carry_over(Host& host);
    Air& air() { return model_->air; }
    [[nodiscard]] TrueTime true_now() const { return TrueTime{net::machine_now() - zero_}; }

    net::Loop& loop_;
    std::uint64_t seed_;
    std::vector<Event> events_;
    double drift_ppm_;
    std::unordered_map<Address, std::size_t> places_;
    std::unique_ptr<Model> model_;
    std::uint64_t earlier_frames_ = 0;
    net::MachineTime zero_;
    bool polled_ = false;
    std::unordered_map<const Host*, std::unique_ptr<Host>> hosts_;
    std::vector<Host*> attached_;  ///< By device.
    host::Delays lags_;
    net::Timer timer_;
};

}  // namespace punctual::live
