#pragma once

#include <optional>

#include "punctual/gateway/gateway.hpp"
#include "punctual/sim/disk.hpp"
#include "punctual/sim/processor.hpp"
#include "punctual/sim/station.hpp"

namespace punctual::sim {

/// A gateway, with its disk, its network port and its time of day.
class GatewayNode final : public Station, private WallClock {
public:
    GatewayNode(World& world, std::size_t index);

    /// Only while it has started.
    [[nodiscard]] const Gateway& gateway() const { return gateway_.value(); }
    void hand_over() {
        call([this](Instant now) { gateway_->hand_over(now); });
    }
    /// Call it `stopping_time` before it loses power, which is then the end of a planned stop. Sooner is a crash.
    void begin_planned_stop();
    static constexpr Duration stopping_time = 100ms;
    /// For the last of that time it has let go of its radios, and passes on what it has heard.
    static constexpr Duration parting_time = 10ms;
    [[nodiscard]] Disk& disk() { return disk_; }
    [[nodiscard]] Processor& processor() { return processor_; }
    /// Copies its whole folder: the disk and the boot counter.
    void back_up();
    /// These two are for a gateway without power. A folder that is not a `copy` shows no sign of having been put back.
    void restore(bool copy = true);
    void replace_machine();
    /// Only while it runs. It keeps none over a restart, and learns them from its peers again.
    void give_keys(const PlantKeys& keys) {
        call([&](Instant /*now*/) { gateway_->follow({.keys = keys}); });
    }
    /// Puts lists in this gateway's folder alone, for its next starts.
    void provision(const Directory& lists) { own_lists_ = std::make_shared<const Directory>(lists); }
    [[nodiscard]] Network::Port& port() { return port_; }
    void step_time_of_day(Duration step) { time_of_day_error_ += step; }

private:
    RadioHost& host() override { return *gateway_; }
    void start() override;
    void stop() override;
    void on_paused(bool paused) override;
    void wake(Instant now) override { gateway_->on_wakeup(now); }
    [[nodiscard]] Instant next_wakeup() const override { return gateway_->next_wakeup(); }
    [[nodiscard]] UtcTime utc(Instant now) const override { return time_of_day(clock(), now) + time_of_day_error_; }

    Disk disk_;
    Processor processor_;
    Network::Port& port_;
    std::shared_ptr<const Directory> own_lists_;
    wire::Folder folder_ = wire::Folder::own;
    bool is_replacement_ = false;
    std::uint64_t backed_up_boots_ = 0;
    Duration time_of_day_error_{};
    TrueTime leaves_at_ = end_of_time;
    Buffer place_;  ///< What the last planned stop left. Like a file, it stays.
    Buffer earlier_place_;
    std::pair<Instant, Buffer> parting_;  ///< When the last planned stop began, and its place then.
    std::optional<Gateway> gateway_;
};

}  // namespace punctual::sim
