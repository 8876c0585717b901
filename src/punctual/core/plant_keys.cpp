#include "punctual/core/plant_keys.hpp"

#include <utility>

namespace punctual {

KeyPair KeyPair::of_device(Address address, std::uint32_t hardware, std::string_view name) const {
    const auto derive = [&](const Key& plant_key) { return derive_keys(plant_key, address, hardware, name).device; };
    return {derive(sealing), other ? std::optional(derive(*other)) : std::nullopt};
}

KeyPair PlantKeys::of_gateways(const Key& founding) const {
    return stage == Stage::switched ? of_devices(founding) : KeyPair{key.value_or(founding), next};
}

KeyPair PlantKeys::of_devices(const Key& founding) const {
    const Key present = key.value_or(founding);
    return next && stage >= Stage::issued ? KeyPair{*next, present} : KeyPair{present};
}

PlantKeys PlantKeys::next_stage(const Key& random) const {
    PlantKeys after = *this;
    ++after.version;
    after.stage = stage == Stage::switched ? Stage::settled : static_cast<Stage>(number(stage) + 1);
    if (after.stage == Stage::announced) after.next = random;
    // Whoever has the old plant key can work out the old hop key.
    if (after.stage == Stage::switched) ++after.hop_renewals;
    if (after.stage == Stage::settled) after.key = std::exchange(after.next, std::nullopt);
    return after;
}

PlantKeys PlantKeys::with_new_hop_key() const {
    PlantKeys after = *this;
    ++after.version;
    ++after.hop_renewals;
    return after;
}

}  // namespace punctual
