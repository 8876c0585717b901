#include "punctual/cli/refusal_news.hpp"

#include <utility>

#include "punctual/host/log_line.hpp"

namespace punctual::cli {

RefusalNews::RefusalNews(net::Loop& loop, const client::ControllerClient& plant)
    : looks_(loop, 250ms, [this, &plant] {
          const std::string refusal = plant.refusal();
          if (std::exchange(refused_, !refusal.empty()) == !refusal.empty()) return;
          host::log_line(refused_ ? "the gateways turn this client away: " + refusal
                                  : "the gateways no longer turn this client away");
      }) {}

}  // namespace punctual::cli
