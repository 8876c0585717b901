#include "punctual/client/controller_client.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/client/flow_choice.hpp"
#include "punctual/client/gateway_dialer.hpp"
#include "punctual/client/rights.hpp"
#include "punctual/client/seen_file.hpp"
#include "punctual/host/entropy.hpp"
#include "punctual/host/ignored_drops.hpp"
#include "punctual/host/link_wire.hpp"
#include "punctual/migration/unsent_files.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"
#include "punctual/values/revisions.hpp"

namespace punctual::client {
namespace {

/// How late a process without real-time priority may wake on a loaded machine.
constexpr Duration scheduling_delay = 20ms;
/// A link that is closed at once is reset, and its gateway may then not read the last message.
constexpr Duration time_to_read_a_report = 2 * beat_period;

ControllerRole role_of(const Access& access, const ControllerOptions& options) {
    return net::identity_of(access.credential).may_command() ? options.role : ControllerRole::observer;
}

ControllerConfig config_for(const Access& access, const ControllerOptions& options) {
    return {.name = net::identity_of(access.credential).name,
            .role = role_of(access, options),
            .instance = host::random_value<std::uint64_t>(),
            .time_of_day = net::utc_now(),
            .lateness = scheduling_delay,
            .mirror = options.mirror,
            .clock = options.clock->fresh(),
            .refuses_beyond_limits = true,
            .prompt_receipts = options.prompt_receipts,
            .sends_openings = options.sends_openings,
            .defers_sensors = options.defers_sensors};
}

std::string handshake_refusal(const host::LinkWire& wire) {
    if (wire.understands_some()) return {};
    const std::vector<std::string> failures = wire.failures();
    const auto found = std::ranges::find_if(failures, net::blames_a_certificate);
    return found != failures.end() ? *found : "";
}

}  // namespace

struct ControllerClient::Parts final : ControlListener {
    Parts(net::Loop& loop, const Access& access, const ControllerOptions& options)
        : identity(net::identity_of(access.credential)),
          observer(role_of(access, options) == ControllerRole::observer),
          waker(loop, *options.clock,
                {[this] { return next_wakeup(); }, [this](Instant now) { controller.on_wakeup(now); }}),
          wire(waker),
          dialer(loop, access, wire, {}, observer ? net::Handshake::in_turn : net::Handshake::at_once),
          controller(options.clock->now(), config_for(access, options), options.directory, wire,
                     host::or_ignored(options.drops)),
          handshakes(loop, 250ms, [this] { controller.set_handshake_refusal(handshake_refusal(wire)); }),
          time_of_day(
              loop, 1s,
              [this] {
                  // Read first, so that a pause in between makes no reading seem younger.
                  waker.enter([this, today = net::utc_now()](Instant now) { controller.set_time_of_day(now, today); });
              }),
          seen_file(access),
          unsent_files(access, !observer),
          keeping(loop, 1s, [this] {
              seen_file.keep(controller.stores_seen());
              if (controller.has_stored_unsent()) unsent_files.remove();
          }) {
        controller.recall(seen_file.last(), unsent_files.rows());
        wire.serve(controller);
        controller.subscribe(*this);
        dialer.start();
        dialer.follow(options.directory);
        waker.settle();
    }

    ~Parts() override { seen_file.finish(controller.stores_seen()); }

    void on_directory(const Directory& directory) override { dialer.follow(directory); }

    /// Each flow has reviews of its own, and setting the machine's timer costs more than a review. So they share turns.
    [[nodiscard]] Instant next_wakeup() const {
        const Instant next = controller.next_wakeup();
        return next <= controller.now()
                   ? next
                   : Instant{std::chrono::ceil<std::chrono::milliseconds>(next.time_since_epoch())};
    }

    /// Makes one of the application's calls, from inside which no listener is called.
    void call(const std::function<void()>& work) {
        if (waker.inside()) return stand_still(work);
        waker.enter_quietly([&](Instant now) {
            controller.advance(now);
            work();
        });
    }

    /// From inside the controller: does `work` at one reading of the clock, which is fresh unless time stands already.
    void stand_still(const std::function<void()>& work) {
        if (stands_still) return work();
        controller.catch_up();
        stands_still = true;
        const std::unique_ptr<bool, void (*)(bool*)> done(&stands_still, [](bool* stands) { *stands = false; });
        work();
    }

    void report_refusal(const std::string& detail) {
        call([&] { controller.report_refusal(detail); });
        linger_until = controller.now() + time_to_read_a_report;
    }

    /// The gateways would refuse it too, but could not tell the application why.
    void require(Right right) {
        const std::string lack = lack_of(right, identity);
        if (lack.empty()) return;
        report_refusal(refusal_of(right));
        throw BadInput(lack);
    }

    Instant linger_until = Instant::min();
    bool stands_still = false;
    net::Identity identity;
    bool observer;
    host::Waker waker;
    host::LinkWire wire;
    GatewayDialer dialer;
    Controller controller;
    net::Ticker handshakes;
    net::Ticker time_of_day;
    SeenFile seen_file;
    UnsentFiles unsent_files;
    net::Ticker keeping;
};

ControllerClient::ControllerClient(net::Loop& loop, const Access& access, const ControllerOptions& options)
    : parts_(std::make_shared<Parts>(loop, access, options)) {}

ControllerClient::~ControllerClient() = default;

void ControllerClient::connect(Duration patience) {
    net::Loop& loop = parts_->waker.loop();
    if (!loop.run_until([this] { return directory().version > 0; }, patience))
        throw std::runtime_error(why_unanswered());
    loop.run_until([this] { return has_newest_lists(); }, wait_for_others);
}

std::string ControllerClient::why_unanswered() const {
    if (!refusal().empty()) return "the gateways turn this client away: " + refusal();
    return fmt::format("no gateway answers: the plant is not running or out of reach\n  {}",
                       fmt::join(parts_->wire.failures(), "\n  "));
}

bool ControllerClient::has_newest_lists() const {
    // History is whole only with the other gateways too. A controller has valves to see to, and waits for fewer.
    const Controller::ListsHeard heard = parts_->controller.lists_heard();
    return (heard.from_all_links && !parts_->wire.dialling()) || (heard.from_majority && !parts_->observer);
}

bool ControllerClient::unreachable() const { return parts_->wire.all_dials_failed(); }

std::string ControllerClient::refusal() const {
    std::string refusal = parts_->controller.refusal();
    return refusal.empty() && !parts_->wire.understands_some() ? parts_->wire.other_versions() : refusal;
}

void ControllerClient::finish(Duration patience) { parts_->waker.loop().see_through(wind_up(patience), patience); }

std::function<bool()> ControllerClient::wind_up(Duration patience) {
    parts_->call([&] { parts_->controller.wind_up(now() + patience / 2); });
    return [weak = std::weak_ptr(parts_)] {
        const auto parts = weak.lock();
        return !parts || (parts->controller.history_kept() && parts->controller.now() >= parts->linger_until);
    };
}

bool ControllerClient::history_kept() const { return parts_->controller.history_kept(); }

FlowSpec ControllerClient::spec(std::string_view name) const try {
    return flow_named(directory(), name).spec;
} catch (const BadInput&) {
    const std::vector<std::string> only = parts_->identity.permit().only;
    if (only.empty()) throw;
    parts_->report_refusal(fmt::format("may not use {}", shown(name)));
    throw BadInput(fmt::format("{} may use only {}, which has no flow {}", shown(parts_->identity.name),
                               fmt::join(only, ", "), shown(name)));
}

void ControllerClient::report_refusal(const std::string& detail) { parts_->report_refusal(detail); }

UtcTime ControllerClient::history_date() { return parts_->controller.history_date(); }

UtcTime ControllerClient::history_from(Instant since) { return parts_->controller.history_from(since); }

std::string ControllerClient::obstacle(const FlowSpec& wanted) const { return parts_->controller.obstacle(wanted); }

void ControllerClient::missed(const Reading& reading) {
    parts_->call([&] { parts_->controller.missed(reading); });
}

void ControllerClient::queued(FlowId flow, int readings) {
    parts_->call([&] { parts_->controller.queued(flow, readings); });
}

bool ControllerClient::ask_links(Address gateway, const wire::LinksWanted& wanted, wire::OnLinkPage answer) {
    bool asked = false;
    parts_->call([&] { asked = parts_->controller.ask_links(gateway, wanted, std::move(answer)); });
    return asked;
}

bool ControllerClient::ask_last_arrivals(Address gateway, wire::OnLastArrivals answer) {
    bool asked = false;
    parts_->call([&] { asked = parts_->controller.ask_last_arrivals(gateway, std::move(answer)); });
    return asked;
}

void ControllerClient::at_once(const std::function<void(Instant)>& work) {
    const auto at_one_instant = [&] { parts_->stand_still([&] { work(now()); }); };
    if (parts_->waker.inside()) return at_one_instant();
    parts_->waker.enter([&](Instant fresh) {
        parts_->controller.on_wakeup(fresh);
        // The clock has moved on with each listener that was called.
        parts_->controller.advance(now());
        at_one_instant();
    });
}

Instant ControllerClient::now() const {
    return parts_->stands_still ? parts_->controller.now() : parts_->waker.clock().now();
}

const Directory& ControllerClient::directory() const { return parts_->controller.directory(); }

FlowStatus ControllerClient::status(FlowId flow) const {
    // The process may have been held up, and a mark that has fallen due comes first.
    if (parts_->next_wakeup() <= now()) parts_->call([] {});
    return parts_->controller.status(flow);
}

std::vector<GatewayStatus> ControllerClient::gateways() const { return parts_->controller.gateways(); }
void ControllerClient::subscribe(ControlListener& listener) { parts_->controller.subscribe(listener); }

void ControllerClient::open(FlowId flow) {
    parts_->call([&] { parts_->controller.open(flow); });
}

void ControllerClient::close(FlowId flow) {
    parts_->call([&] { parts_->controller.close(flow); });
}

void ControllerClient::take_over(FlowId flow) {
    if (!parts_->observer) parts_->require(Right::take_over);
    parts_->call([&] { parts_->controller.take_over(flow); });
}

CommandId ControllerClient::send(FlowId flow, const Payload& payload, Instant issued) {
    return send_for({}, flow, payload, issued);
}

CommandId ControllerClient::send_for(const std::string& caller, FlowId flow, const Payload& payload, Instant issued) {
    if (parts_->observer && !parts_->identity.may_command()) report_refusal(refusal_of(Right::command));
    CommandId id{};
    parts_->call([&] { id = parts_->controller.send_for(caller, flow, payload, issued); });
    return id;
}

void ControllerClient::history(const HistoryQuery& query, std::function<void(History)> done) {
    parts_->call([&] { parts_->controller.history(query, std::move(done)); });
}

void ControllerClient::scan_history(const HistoryScan& scan, const std::function<void(HistoryPage)>& take) {
    parts_->call([&] { parts_->controller.scan_history(scan, take); });
}

void ControllerClient::propose(const Directory& directory) {
    parts_->require(Right::configure);
    Directory revised = directory;
    const std::vector<std::string> mistakes = revise_formats(revised, this->directory(), net::utc_now());
    if (!mistakes.empty()) throw std::invalid_argument(mistakes.front());
    parts_->call([&] { parts_->controller.propose(revised); });
}

}  // namespace punctual::client
