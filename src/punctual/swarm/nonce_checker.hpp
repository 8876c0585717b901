#pragma once

#include <map>
#include <unordered_set>

#include "punctual/sim/tap.hpp"
#include "punctual/swarm/failures.hpp"

namespace punctual::swarm {

/// All stations seal frames with one key, so no two frames on the air may have the same nonce, whoever sends them.
/// In a mesh whose hosts make their own tags there is no nonce, and frames that differ must differ in their last bytes.
class NonceChecker final : public sim::Tap {
public:
    NonceChecker(Failures& failures, bool radios_seal) : failures_(failures), radios_seal_(radios_seal) {}

    void on_transmit(TrueTime now, RadioPlace place, const Transmission& transmission) override;
    void on_transmit_done(TrueTime now, RadioPlace place, TransmitResult& result) override;

    [[nodiscard]] std::size_t nonces() const { return used_.size() + host_tags_; }

private:
    bool ends_in_tag(std::size_t device, const Frame& frame);

    Failures& failures_;
    bool radios_seal_;
    std::map<std::size_t, FrameBody> last_bodies_;
    std::size_t host_tags_ = 0;
    int equal_ends_ = 0;
    std::unordered_set<std::string> used_;
    std::map<std::pair<std::size_t, std::size_t>, std::string> under_way_;
};

}  // namespace punctual::swarm
