#include <fmt/core.h>

#include "punctual/cli/command.hpp"
#include "punctual/cli/live_options.hpp"
#include "punctual/cli/refusal_news.hpp"
#include "punctual/cli/shared_options.hpp"
#include "punctual/client/link_watch.hpp"
#include "punctual/page/live_source.hpp"
#include "punctual/page/saved_source.hpp"
#include "punctual/page/server.hpp"
#include "punctual/record/terms.hpp"

namespace punctual::cli {
namespace {

class ViewCommand final : public Command {
public:
    void declare(Arguments& arguments) override {
        arguments.add("PLANT", folder_, "The plant's folder, or a record's by itself").required();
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
        auto read_at = saved_at();
        const Plant plant = load_plant(folder_);
        name_ignored_columns(plant);
        if (record_) return serve(loop, *page::saved_source(plant, *record_));

        live_.choose_plant(folder_);
        client::ControllerClient observer(loop, live_.access(LivePlantOptions::Use::reading),
                                          {.role = ControllerRole::observer, .mirror = true});
        observer.connect();
        page::LiveSource live(plant, observer, net::utc_now(), [this] { return reread(); });
        const net::Ticker running(loop, page::LiveSource::running_gap, [&] { live.note_running(); });
        const net::Ticker paths(loop, 1s, [&] { live.note_paths(); });
        const client::LinkWatch links(loop, observer, std::bind_front(&page::LiveSource::note_links, &live));
        const net::Ticker moves(loop, 1s, [&] {
            if (const auto saved = saved_at(); std::exchange(read_at, saved) != saved) live.note_moves();
        });
        const RefusalNews refusals(loop, observer);
        return serve(loop, live.source());
    }

private:
    [[nodiscard]] std::array<std::filesystem::file_time_type, 2> saved_at() const {
        std::error_code absent;
        return {last_write_time(folder_ / "devices.csv", absent), last_write_time(folder_ / load_limits_file, absent)};
    }

    [[nodiscard]] std::optional<Plant> reread() const {
        try {
            return load_plant(folder_);
        } catch (const std::exception& error) {
            fmt::print(stderr, "The map keeps its old places: {}\n", error.what());
            return std::nullopt;
        }
    }

    ExitStatus serve(net::Loop& loop, page::Source& source) const {
        loop.stop_on_signals();
        const page::Server server(source, endpoint_.host, endpoint_.port);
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
