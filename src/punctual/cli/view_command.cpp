#include <fmt/core.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/cli/plant_view.hpp"
#include "punctual/cli/refusal_news.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/page/saved_source.hpp"
#include "punctual/page/server.hpp"
#include "punctual/record/terms.hpp"

namespace punctual::cli {
namespace {

class ViewCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        arguments.add("PLANT", folder_, "The folder of a plant or a complex, or a record's by itself").required();
        arguments.add("RECORD", record_, "A folder that --record wrote. Without it, the plant as it runs now");
        arguments.add("--port", endpoint_.port, "0 takes any that is free");
        arguments.add("--host", endpoint_.host,
                      "Where to listen. Whoever can reach it sees the page, without a password");
        live_.declare_state(arguments);
        live_.declare_access(arguments);
    }

    ExitStatus run() override {
        net::Loop loop;
        if (!record_ && exists(folder_ / terms_file)) return serve(loop, *page::saved_source({}, folder_));
        if (exists(folder_ / "sent.csv") && !exists(folder_ / "plant.toml") && !exists(folder_ / terms_file))
            throw BadInput(folder_.string() + " is a record that has no map: punctual view PLANT RECORD");
        live_.choose_plant(folder_);
        if (is_complex(folder_)) return serve_complex(loop);
        const Plant plant = load_plant(folder_);
        name_ignored_columns(plant);
        if (record_) return serve(loop, *page::saved_source(plant, *record_));

        client::ControllerClient observer(loop, live_.access(LivePlantOptions::Use::reading), viewer);
        observer.connect();
        PlantView view(loop, observer, folder_, plant);
        const RefusalNews refusals(loop, observer);
        return serve(loop, view.source());
    }

private:
    ExitStatus serve_complex(net::Loop& loop) const {
        if (record_) throw BadInput("a complex's record is viewed an area at a time: punctual view RECORD/AREA");
        const Complex complex = read_complex(folder_);
        std::vector<Plant> plants = load_areas(complex);
        const std::vector<client::AreaAccess> access = access_for(live_.areas(), {}, LivePlantOptions::Use::reading);
        page::Front front{complex.name};
        std::deque<AreaView> views;
        for (std::size_t place = 0; place < plants.size(); ++place) {
            const auto& [name, folder] = complex.areas[place];
            page::AreaSlot& slot = front.areas.emplace_back(name, plants[place].directory);
            views.emplace_back(slot, access[place].access, folder, std::move(plants[place]));
        }
        return serve(loop, front);
    }

    /// `shown` is a plant's source, or a complex's front.
    ExitStatus serve(net::Loop& loop, auto& shown) const {
        loop.stop_on_signals();
        const page::Server server(shown, endpoint_.host, endpoint_.port);
        fmt::print("Until Ctrl-C, the page is at http://{}/\n", net::to_string({endpoint_.host, server.port()}));
        std::fflush(stdout);
        loop.run();
        return ExitStatus::ok;
    }

    std::filesystem::path folder_;
    std::optional<std::filesystem::path> record_;
    net::Endpoint endpoint_{.port = 8077};
    LivePlantOptions live_;
};

const Registration<ViewCommand> view_command{"view", "Serve a web page that shows a running plant or a record"};

}  // namespace
}  // namespace punctual::cli
