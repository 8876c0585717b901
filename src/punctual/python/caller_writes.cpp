#include "punctual/python/caller_writes.hpp"

#include <sys/eventfd.h>

#include "punctual/net/credential_file.hpp"
#include "punctual/plant/plant.hpp"

namespace punctual::python {
namespace {

using bridge::Dispatch;

/// After so long with an area's lists, a valve that is not vacant is another controller's.
constexpr Duration longest_listening = 1500ms;

std::vector<client::AreaAccess> areas_in(const std::filesystem::path& folder) {
    if (exists(folder / "credential.pem")) return {{"", client::read_access(folder)}};
    return client::read_complex_access(folder);
}

std::string_view word_for(Dispatch end) {
    if (end == Dispatch::sent) return "sent";
    if (end == Dispatch::late) return "late";
    return end == Dispatch::taken ? "taken" : "unreachable";
}

}  // namespace

std::vector<std::string> holders_in(const std::filesystem::path& folder, const std::filesystem::path& served) {
    const std::vector<client::AreaAccess> own = areas_in(served);
    std::vector<std::string> holders;
    for (const auto& [area, access] : areas_in(folder)) {
        const auto same = std::ranges::find(own, area, &client::AreaAccess::name);
        if (same == own.end()) continue;
        const net::Credential& credential = access.credential;
        if (!net::of_one_plant(credential, same->access.credential)) throw BadInput("its folder is another plant's");
        if (credential.is_drill != same->access.credential.is_drill)
            throw BadInput(credential.is_drill ? "its folder is a drill's"
                                               : "this server is a drill's, and its folder is not");
        const net::Identity holder = net::identity_of(credential);
        holders.push_back(area + ":" + holder.name + ": " + to_text(holder.permit()));
    }
    if (holders.empty()) throw BadInput("its folder is for nothing that this server serves");
    return holders;
}

class CallerWrites::Area final : private ControlListener {
public:
    Area(CallerWrites& owner, const client::AreaAccess& area)
        : plant(owner.loop_, area.access, {.prompt_receipts = true}), owner_(owner), name_(area.name) {
        plant.subscribe(*this);
    }

    void add(const Write& write) {
        const auto end = [&owner = owner_, number = write.number](std::string_view kind, std::string_view why) {
            owner.tell(End{number, kind, std::string(why)});
        };
        if (listed_at_ == never) return end(plant.refusal().empty() ? "unreachable" : "denied", plant.why_unanswered());
        try {
            const FlowId valve = plant.flow(write.valve);
            const PayloadFormat* format = dispatcher.format(valve);
            if (format == nullptr) return end("denied", "it carries readings");
            queue.add(valve, format->command(format->parse(write.words)), write.reception,
                      [this, end, valve, came = write.reception.earliest](Dispatch dispatch) {
                          if (dispatch != Dispatch::sent) return end(word_for(dispatch), bridge::reason_of(dispatch));
                          end(word_for(dispatch), "");
                          valves_.at(valve).written = came;
                          tell_position(valve);
                      });
        } catch (const BadInput& error) {
            end("denied", error.what());
        } catch (const std::invalid_argument& error) {
            end("invalid", error.what());
        }
    }

    [[nodiscard]] bool has_listened() const {
        if (listed_at_ == never) return plant.unreachable() || !plant.refusal().empty();
        return plant.now() >= listed_at_ + longest_listening ||
               std::ranges::all_of(valves_, [this](const auto& valve) { return plant.status(valve.first).vacant; });
    }

    client::ControllerClient plant;
    bridge::WriteDispatcher dispatcher{plant};
    bridge::WriteQueue queue{dispatcher};

private:
    struct Valve {
        std::string name;
        Instant written;
        std::optional<Position> position;
    };

    void on_directory(const Directory& directory) override {
        listed_at_ = std::min(listed_at_, plant.now());
        std::map<FlowId, Valve> valves;
        for (const FlowEntry& flow : directory.flows) {
            if (flow.spec.direction == Direction::down) (valves[flow.spec.id] = valves_[flow.spec.id]).name = flow.name;
        }
        valves_ = std::move(valves);
    }

    void on_command_result(const CommandResult& result) override {
        if (!valves_.contains(result.flow)) return;
        Valve& valve = valves_.at(result.flow);
        // Receipts may overtake each other.
        if (result.outcome == CommandOutcome::confirmed && (!valve.position || valve.position->command < result.id))
            valve.position = {name_,
                              valve.name,
                              result.id,
                              result.payload,
                              {},
                              result.issued,
                              net::utc_now() - (plant.now() - result.issued),
                              result.issued};
        tell_position(result.flow);
    }

    void on_charge(FlowId flow, bool in_charge) override {
        if (!in_charge && valves_.contains(flow)) tell_position(flow);
    }

    void tell_position(FlowId flow) {
        auto& [name, written, position] = valves_.at(flow);
        if (!position) return;
        // The row may have other values by now.
        position->numbers = dispatcher.format(flow)->unpack(position->payload).numbers;
        position->is_kept_up = dispatcher.kept_up_since(flow, position->issued, plant.now());
        if (position->is_kept_up) position->written = written;
        if (!position->numbers.empty()) owner_.tell(*position);
    }

    CallerWrites& owner_;
    std::string name_;
    Instant listed_at_ = never;
    std::map<FlowId, Valve> valves_;
};

CallerWrites::CallerWrites(const std::filesystem::path& folder)
    : bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), thread_([this, areas = areas_in(folder)] {
          try {
              serve(areas);
          } catch (...) {
              const std::lock_guard lock(mutex_);
              failure_ = std::current_exception();
              eventfd_write(bell(), 1);
          }
          areas_.clear();
      }) {}

CallerWrites::~CallerWrites() { close(); }  // NOLINT(bugprone-exception-escape): joining another thread does not fail.

std::vector<CallerWrites::News> CallerWrites::close() {
    loop_.post([this] { loop_.stop(); });
    if (thread_.joinable()) thread_.join();
    return std::exchange(news_, {});
}

void CallerWrites::serve(const std::vector<client::AreaAccess>& areas) {
    for (const client::AreaAccess& area : areas) {
        if (net::identity_of(area.access.credential).may_command())
            areas_.emplace(area.name, std::make_unique<Area>(*this, area));
    }
    const net::Ticker upkeep(loop_, 50ms, [this] {
        for (const auto& [name, area] : areas_) area->dispatcher.release_idle_valves();
        if (!has_listened_)
            has_listened_ = std::ranges::all_of(areas_, [](const auto& area) { return area.second->has_listened(); });
    });
    loop_.run();
    retry_.cancel();
    constexpr Duration patience = 2s;
    std::vector<std::function<bool()>> ends;
    ends.reserve(areas_.size());
    for (const auto& [name, area] : areas_) ends.push_back(area->plant.wind_up(patience));
    loop_.see_through([&] { return std::ranges::all_of(ends, [](const auto& is_over) { return is_over(); }); },
                      patience);
}

void CallerWrites::write(Write write) {
    loop_.post([this, write = std::move(write)] {
        const auto area = areas_.find(write.area);
        if (area == areas_.end()) return tell(End{write.number, "denied", "this credential may not command it"});
        area->second->add(write);
        send();
    });
}

void CallerWrites::send() {
    for (const auto& each : areas_) {
        each.second->plant.at_once([&](Instant /*now*/) {
            if (each.second->queue.send()) retry_.set_after(1ms);
        });
    }
}

void CallerWrites::tell(News news) {
    const std::lock_guard lock(mutex_);
    news_.push_back(std::move(news));
    eventfd_write(bell(), 1);
}

std::vector<CallerWrites::News> CallerWrites::take_news() {
    const std::lock_guard lock(mutex_);
    eventfd_t rings = 0;
    eventfd_read(bell(), &rings);
    if (failure_) std::rethrow_exception(failure_);
    return std::exchange(news_, {});
}

}  // namespace punctual::python
