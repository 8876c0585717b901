#pragma once

#include <map>
#include <set>

#include "punctual/gateway/boot_ledger.hpp"
#include "punctual/gateway/ring.hpp"
#include "punctual/gateway/wired_side.hpp"

namespace punctual {

/// Keeps a gateway off the air until its peers have confirmed that its boot count is new, and does the same for them.
///
/// No start can tell by itself that its folder is an old one. So each claims its count, and a peer answers with its
/// record: this claim, or that of another life which had come as far. The gateway then claims a higher count.
/// A device can't be told, so one whose count has gone back is named, and its used serials are refused.
class BootKeeper {
public:
    BootKeeper(Instant now, const GatewayConfig& config, const Notes& notes, BatchLog& log, Ring& ring, MeshSide& mesh);

    void on_link_up(Address peer);
    void on_counts(Instant now, Address peer, const wire::BootCounts& news);
    /// Records a device's count, or finds that it has gone back. Nothing for a report too old to tell.
    std::optional<BootReport> on_report(Instant now, Address device, BootReport report, Instant sent_after);
    /// Whether the device's count has gone back, and an earlier life of it may have sent a reading with this serial.
    [[nodiscard]] bool is_used(Address device, Serial serial) const;
    void tick(Instant now);
    /// The last start, which was on the air, has only just stopped and left this very count.
    void resume(Instant now) { go_on_air(now); }
    void close() { ledger_.save_all(); }

    [[nodiscard]] bool on_air() const { return on_air_; }

private:
    void claim(Instant now, std::uint64_t count);
    void go_on_air(Instant now);

    BootLedger ledger_;
    Ring& ring_;
    MeshSide& mesh_;
    wire::BootCount own_;  ///< With the count that this life begins at, which is its epoch.
    wire::BootCounts unshared_;
    std::set<Address> witnesses_;
    std::map<Address, std::uint64_t> gone_back_;  ///< Devices, with the count that each had reached before.
    Instant patient_until_ = never;
    bool on_air_ = false;
};

}  // namespace punctual
