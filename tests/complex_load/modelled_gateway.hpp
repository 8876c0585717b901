#pragma once

#include "complex_load/machine.hpp"
#include "complex_load/modelled_mesh.hpp"

namespace punctual::complex_load {

/// A gateway's real wired side, with a model of its mesh, and a store in memory whose syncs take 1 ms.
class ModelledGateway final : public Machine, Store, WallClock {
public:
    ModelledGateway(World& world, std::size_t index, const std::shared_ptr<const Directory>& directory);

    void follow(const std::shared_ptr<const Directory>& directory);

private:
    WireHost& host() override { return *side_; }
    [[nodiscard]] Instant next_wakeup() const override { return std::min(side_->next_wakeup(), mesh_.next_wakeup()); }
    void on_wakeup(Instant now) override;

    StoreContents contents() override { return {}; }
    std::vector<StoreEntry> read_now(const StoreRead& read) override;
    void write(StoreWrite write) override;
    void read(const StoreRead& read) override;
    [[nodiscard]] UtcTime utc(Instant now) const override { return World::utc(now); }

    ModelledMesh mesh_;
    std::deque<Buffer> log_;
    std::unique_ptr<WiredSide> side_;
};

}  // namespace punctual::complex_load
