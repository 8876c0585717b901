#include "punctual/air/ether.hpp"

#include "punctual/air/mixing.hpp"

namespace punctual {

Ether::Ether(const Plant& plant, const AirOptions& air_options, AirListener& listener)
    : options(air_options),
      hardware(plant.radio.hardware),
      timing(plant.radio),
      layout(plant),
      medium(plant, layout, options),
      receivers(plant, layout),
      tables(layout.radios(), timing),
      timers(layout.radios(), now),
      hosts(layout, options.delays_host ? plant.radio.host_delay : 0us, listener),
      random(mix(options.seed, "transceivers")) {}

}  // namespace punctual
