#include "punctual/air/ether.hpp"

#include "punctual/air/mixing.hpp"

namespace punctual {

Ether::Ether(const Site& site, const AirOptions& air_options, AirListener& listener)
    : options(air_options),
      timing(site.radio()),
      layout(site),
      medium(site, layout, options),
      receivers(site, layout),
      tables(layout.radios(), timing),
      timers(layout.radios(), now),
      hosts(layout, options.delays_host ? site.radio().host_delay : 0us, listener),
      random(mix(options.seed, "transceivers")) {
    for (const Site::Area& area : site.areas()) areas.push_back({area.radio.hardware});
}

}  // namespace punctual
