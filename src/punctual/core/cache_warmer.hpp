#pragma once

#include "punctual/core/hot_memory.hpp"
#include "punctual/core/time.hpp"

namespace punctual {

/// For a driver of many devices, whose states push each other out of the cache. It keeps one device's HotMemory.
template <class Time>
class CacheWarmer {
public:
    /// Call it before each event.
    void warm_up(Time now, const auto& device) {
        if (now < warmed_at_ + stays_warm) return;
        warmed_at_ = now;
        hot_.prefetch();
        if (now < listed_at_ + list_life) return;
        listed_at_ = now;
        hot_.clear();
        device.list_hot_memory(hot_);
    }

private:
    /// Even a large plant has too few events in this time to push a device's state out of the cache.
    static constexpr Duration stays_warm = 300us;
    /// A device's tables seldom move but at a change of plan.
    static constexpr Duration list_life = 2s;

    Time warmed_at_ = Time::min();
    Time listed_at_ = Time::min();
    HotMemory hot_;
};

}  // namespace punctual
