#include <thread>

#include "roles.hpp"

namespace outside {

void run_sleeper(const Orders& orders, Diary& diary) {
    constexpr Duration nap = std::chrono::milliseconds(10);
    for (Instant before = own_now(); before < orders.stop_sending; before = own_now()) {
        std::this_thread::sleep_for(nap);
        if (const Duration late = own_now() - before - nap; late > nap) diary.note("late", before, "", late.count());
    }
}

}  // namespace outside
