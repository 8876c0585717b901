#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "punctual/cli/command.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::cli {
namespace {

constexpr std::string_view settings = R"(name = "starter"

[radio]
site_seed = 1  # Fixes each link's shadowing. Try a few, since a real site's is unknown.
# gateway_radios = 8
# path_loss_exponent = 3.5
# channels = [11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26]
)";

constexpr std::string_view example_devices = R"(device,role,x_m,y_m
GW-1,gateway,0,0
GW-2,gateway,40,0
GW-3,gateway,20,30
PV-101,actuator,12,8
PT-101,sensor,16,14
PV-102,actuator,48,16
PT-102,sensor,55,24
RP-1,repeater,45,42
TT-103,sensor,62,52
LT-104,sensor,-14,22
)";

constexpr std::string_view flows =
    R"(flow,device,direction,period_ms,min_period_ms,deadline_ms,q,priority,payload_bytes,loop
PV-101.OUT,PV-101,down,250,100,60,0.99,0,5,PIC-101
PT-101.PV,PT-101,up,250,50,120,0.95,1,5,PIC-101
PV-102.OUT,PV-102,down,250,100,60,0.99,0,5,PIC-102
PT-102.PV,PT-102,up,250,50,120,0.95,1,5,PIC-102
TT-103.PV,TT-103,up,1000,1000,500,0.95,3,5,
LT-104.PV,LT-104,up,4000,4000,1000,0.9,3,5,
)";

constexpr std::string_view alarm =
    R"(# Both pressure sensors burst to 20 messages/s, and a gateway loses power meanwhile.
duration_s = 63
seed = 1
score = [30, 60]

[[event]]
type = "alarm"
at_s = 35
for_s = 20
period_ms = 50
flows = ["PT-101.PV", "PT-102.PV"]

[[event]]
type = "power_off"
at_s = 45
for_s = 5
devices = ["GW-2"]
)";

constexpr std::array<std::pair<std::string_view, std::string_view>, 4> starter_files{{{"plant.toml", settings},
                                                                                      {"devices.csv", example_devices},
                                                                                      {"flows.csv", flows},
                                                                                      {"scenarios/alarm.toml", alarm}}};

class InitCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        arguments.add("FOLDER", folder_, "Where to write the plant (default: plant); no file is overwritten");
    }

    ExitStatus run() override {
        for (const auto& [name, text] : starter_files) {
            std::error_code ignored;
            if (std::filesystem::exists(std::filesystem::symlink_status(folder_ / name, ignored))) {
                throw BadInput(fmt::format("{}: is there already; choose another folder", (folder_ / name).string()));
            }
        }
        std::error_code error;
        std::filesystem::create_directories(folder_ / "scenarios", error);
        if (error) throw BadInput(fmt::format("{}: cannot be made: {}", folder_.string(), error.message()));
        for (const auto& [name, text] : starter_files) {
            if (!(std::ofstream(folder_ / name) << text << std::flush)) {
                throw std::system_error(errno, std::generic_category(), (folder_ / name).string());
            }
        }
        fmt::print(
            "Wrote a small plant. Edit its devices.csv and flows.csv, or try it as it is:\n"
            "  punctual check {0}\n"
            "  punctual sim {0} {1}\n"
            "  punctual run {0} {1}\n",
            folder_.string(), (folder_ / "scenarios/alarm.toml").string());
        return ExitStatus::ok;
    }

private:
    std::filesystem::path folder_ = "plant";
};

const Registration<InitCommand> init_command{"init", "Write a small plant to edit"};

}  // namespace
}  // namespace punctual::cli
