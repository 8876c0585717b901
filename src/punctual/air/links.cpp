#include "punctual/air/links.hpp"

#include "punctual/air/measured_links.hpp"
#include "punctual/air/modelled_links.hpp"

namespace punctual {

std::unique_ptr<Links> make_links(const Site& site, const Layout& layout, std::uint64_t seed) {
    if (site.radio().links) return std::make_unique<MeasuredLinks>(*site.radio().links, site, layout);
    return std::make_unique<ModelledLinks>(site, layout, seed);
}

float least_audible_gain_db(const RadioSettings& settings) {
    return static_cast<float>(settings.noise_dbm - ignored_under_noise_db - settings.hardware.tx_power_dbm);
}

}  // namespace punctual
