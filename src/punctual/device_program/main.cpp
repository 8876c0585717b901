// The process of one simulated device, or of several, under `punctual run`. It is apart from `punctual` to stay small.
#include <fmt/core.h>

#include "punctual/live/bench/device_process.hpp"

int main(int count, char** arguments) {
    if (count < 3) {
        std::fputs("Only `punctual run` starts this. To start devices yourself, see `punctual devices --help`.\n",
                   stderr);
        return 2;
    }
    try {
        punctual::live::run_supervised_devices({arguments[1]}, {arguments + 2, arguments + count});
        return 0;
    } catch (const std::exception& error) {
        fmt::print(stderr, "punctual-device: {}\n", error.what());
        return 3;
    }
}
