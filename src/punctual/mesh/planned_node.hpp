#pragma once

#include "punctual/mesh/forward/data_plane.hpp"
#include "punctual/mesh/frame/frame_kind.hpp"
#include "punctual/mesh/join/joining.hpp"

namespace punctual::mesh {

/// What a device's carrier and a gateway's have in common: the radios, and the two parts that take their events.
/// `Interface` is `Carrier` or `RootCarrier`.
template <class Interface>
class PlannedNode : public Interface, protected JoiningListener, private ParcelHandler {
public:
    void on_frame(Instant now, std::size_t radio, const Reception& reception) override {
        const std::optional<FrameKind> kind = kind_of(reception.frame);
        if (kind == FrameKind::data || kind == FrameKind::clock) return data_.on_frame(now, radio, reception);
        if (data_.is_overheard(reception.frame)) return;
        if (kind == FrameKind::joining && reception.frame.destination != broadcast) data_.on_contender(now);
        if (kind) joining_.on_frame(now, radio, reception);
    }
    void on_transmit_done(Instant now, std::size_t radio, const TransmitResult& result) override {
        radios_.on_transmit_done(now, radio, result);
    }
    void on_energy(Instant now, std::size_t radio, Channel channel, float dbm) override {
        joining_.on_energy(now, radio, channel, dbm);
    }
    void submit(Instant now, const Message& message) override { data_.submit(now, message); }
    [[nodiscard]] Occasions occasions() const override {
        const std::optional<SharedTime>& time = joining_.time();
        return time ? Occasions{time->mapping, number(time->epoch), data_.key_marks()} : Occasions{};
    }

protected:
    /// `ends` are the data plane's last arguments.
    PlannedNode(Instant now, const StationConfig& config, const DeviceKeys& keys, std::vector<Radio*> radios,
                auto&... ends)
        : radios_(std::move(radios)),
          data_(now, config, radios_, *this, ends...),
          joining_(now, config, std::is_same_v<Interface, RootCarrier>, keys.frame, radios_, data_, *this) {
        for (std::size_t radio = 0; radio < radios_.count(); ++radio) radios_[radio].centre_times();
    }

    DataPlane& data() { return data_; }
    [[nodiscard]] const DataPlane& data() const { return data_; }
    Joining& joining() { return joining_; }
    [[nodiscard]] const Joining& joining() const { return joining_; }

    /// The data plane goes first, since a slot can't wait. Each part may give the other a parcel, and the data plane
    /// runs again for that.
    void run_parts(Instant now) {
        data_.run(now);
        joining_.run(now);
        if (data_.next_wakeup() <= now) data_.run(now);
    }
    [[nodiscard]] Instant parts_wakeup() const { return std::min(data_.next_wakeup(), joining_.next_wakeup()); }
    void list_parts_memory(HotMemory& hot) const {
        radios_.list_hot_memory(hot);
        joining_.list_hot_memory(hot);
        data_.list_hot_memory(hot);
    }

private:
    void on_parcel(Instant now, const Parcel& parcel) override { joining_.on_parcel(now, parcel); }
    void on_returned(Instant now, const Parcel& parcel) override { joining_.on_returned(now, parcel); }

    SharedRadios radios_;
    DataPlane data_;
    Joining joining_;
};

}  // namespace punctual::mesh
