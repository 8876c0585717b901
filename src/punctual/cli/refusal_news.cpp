#include "punctual/cli/refusal_news.hpp"

#include <fmt/core.h>

#include <utility>

namespace punctual::cli {

RefusalNews::RefusalNews(net::Loop& loop, const client::ControllerClient& plant)
    : looks_(loop, 250ms, [this, &plant] {
          const std::string refusal = plant.refusal();
          if (std::exchange(refused_, !refusal.empty()) == !refusal.empty()) return;
          fmt::print(stderr, "the gateways {}\n",
                     refused_ ? "turn this client away: " + refusal : "no longer turn this client away");
      }) {}

}  // namespace punctual::cli
