#include "punctual/bridge/sparkplug/edge_node.hpp"

#include <algorithm>
#include <bit>
#include <nlohmann/json.hpp>

#include "punctual/core/lineage.hpp"

namespace punctual::bridge::sparkplug {
namespace {

/// How often each flow is looked at for a change that no reading brings, such as going stale.
constexpr Duration sweep_gap = 100ms;
/// A reading that has waited this long for the broker is left to history.
constexpr Duration longest_wait_for_broker = 1s;
/// A batch that takes this much longer than the quickest halves the history in the next, so that readings don't wait
/// behind it on a narrow link.
constexpr Duration slow_answer = 250ms;
constexpr std::size_t fewest_rows = 100;
constexpr std::size_t largest_rows = EdgeNode::historical_rows_a_second * slow_answer / 1s;
/// Doubt about a host is carried over to the next connection only from a shorter one. Otherwise each outage of a broker
/// would repeat all since the one before.
constexpr Duration longest_doubt = 1h;
/// About 50 kB.
constexpr std::size_t metrics_in_a_message = 500;

Metric session_metric(UtcTime time, std::uint8_t session) {
    return {"bdSeq", {}, time, DataType::int64, std::uint64_t{session}};
}

/// A NaN is the same as itself.
bool are_same(const std::vector<double>& one, const std::vector<double>& other) {
    const auto bits = [](double value) { return std::bit_cast<std::uint64_t>(value); };
    return std::ranges::equal(one, other, {}, bits, bits);
}

void sort_by_time(std::vector<Metric>& metrics) { std::ranges::stable_sort(metrics, {}, &Metric::time); }

}  // namespace

EdgeNode::EdgeNode(ControlPort& port, const ProcessImage& image, NodeDriver& driver, const NodeOptions& options,
                   const Bookmark& start, const std::optional<FedHost>& host)
    : port_(port),
      image_(image),
      driver_(driver),
      options_(options),
      sent_(start, host ? host->has_had : start, options.primary_host ? options.resend : 0s) {
    if (host && options.primary_host) fed_since_ = host->since;
    port.subscribe(*this);
    EdgeNode::on_directory(port.directory());
}

std::string EdgeNode::death_certificate(UtcTime time, std::uint8_t session) {
    return encode_payload(time, std::nullopt, std::array{session_metric(time, session)});
}

void EdgeNode::on_directory(const Directory& directory) {
    past_formats_.clear();
    PlantMetrics listed = metrics_of(directory);
    if (listed == metrics_) return;
    metrics_ = std::move(listed);
    removed_.clear();
    knows_pages_flows_ = false;
    needs_birth_ = true;
    // For an observer, opening a valve only brings its status. Otherwise it would take charge of it.
    for (const FlowEntry& entry : directory.flows) {
        if (!options_.allow_writes) port_.open(entry.spec.id);
    }
}

void EdgeNode::on_connected(std::uint8_t session) {
    on_disconnected();
    session_ = session;
    connected_at_ = port_.now();
    quickest_answer_ = Duration::max();
    phase_ = options_.primary_host ? Phase::awaiting_host : Phase::unborn;
}

bool EdgeNode::has_outlasted_doubt() const { return is_born() && port_.now() > connected_at_ + longest_doubt; }

std::optional<FedHost> EdgeNode::fed_host() const {
    if (!fed_since_) return std::nullopt;
    return FedHost{*fed_since_, in_doubt_from_ && !has_outlasted_doubt() ? *in_doubt_from_ : sent_.remembered()};
}

void EdgeNode::on_disconnected() {
    if (has_outlasted_doubt()) in_doubt_from_.reset();
    phase_ = Phase::disconnected;
    host_since_.reset();
    unanswered_since_.reset();
    page_.reset();
    sent_.take_back();
    driver_.follow(std::nullopt);
}

void EdgeNode::hang_up() {
    on_disconnected();
    driver_.hang_up();
}

void EdgeNode::await_answer() {
    unanswered_since_ = port_.now();
    driver_.probe();
}

void EdgeNode::on_answer() {
    if (!unanswered_since_) return;
    const Duration took = port_.now() - *std::exchange(unanswered_since_, std::nullopt);
    quickest_answer_ = std::min(quickest_answer_, took);
    const bool was_slow = took - quickest_answer_ > slow_answer;
    most_rows_ = std::clamp(was_slow ? most_rows_ / 2 : most_rows_ + fewest_rows, fewest_rows, largest_rows);
    sent_.confirm(port_.now());
}

bool EdgeNode::on_host_state(const std::string& text) {
    const nlohmann::json state = nlohmann::json::parse(text, nullptr, false);
    if (!state.contains("online") || !state["online"].is_boolean() || !state.contains("timestamp") ||
        !state["timestamp"].is_number_unsigned())
        return false;
    const bool is_online = state["online"];
    const std::uint64_t since = state["timestamp"];
    // The will of an earlier session may come after the birth of a later one.
    if (phase_ == Phase::disconnected || since < host_since_) return true;
    const bool may_be_retained = !std::exchange(host_since_, since);
    if (fed_since_ && (!is_online || since != fed_since_)) {
        // A broker that tells of a session's end did have that session.
        if (!is_online && since >= fed_since_) in_doubt_from_.reset();
        sent_.rewind(std::exchange(in_doubt_from_, std::nullopt).value_or(sent_.remembered()));
        fed_since_.reset();
        if (is_born()) {
            hang_up();
            return true;
        }
    }
    if (is_online) fed_since_ = since;
    if (is_online && may_be_retained && !in_doubt_from_) in_doubt_from_ = sent_.remembered();
    if (!is_born()) phase_ = is_online ? Phase::unborn : Phase::awaiting_host;
    return true;
}

void EdgeNode::on_reading(const Reading& reading) {
    if (!is_born()) return;
    readings_.push_back(reading);
    while (readings_.front().handed_over + longest_wait_for_broker < reading.handed_over) readings_.pop_front();
}

void EdgeNode::on_status(const FlowStatus& status) {
    if (is_born()) statuses_.emplace_back(driver_.time_of_day(), status);
}

void EdgeNode::poll() {
    if (unanswered_since_ || (phase_ != Phase::unborn && !is_born())) return;
    const Instant now = port_.now();
    const Duration since_last = std::min(now - std::exchange(last_batch_, now), slow_answer);
    if (phase_ == Phase::unborn || needs_birth_) {
        publish_birth();
    } else {
        std::vector<Metric> batch;
        add_statuses(batch);
        add_readings(batch);
        add_changes(batch);
        const std::size_t paced = 1 + historical_rows_a_second * since_last / 1s;
        if (!add_history(std::min(most_rows_, paced), batch) && batch.empty()) return;
        publish_data(std::move(batch));
    }
    await_answer();
}

void EdgeNode::publish_birth() {
    if (std::exchange(phase_, Phase::born) == Phase::unborn) {
        most_rows_ = fewest_rows;
        driver_.follow(sent_.bookmark().cursor);
    }
    needs_birth_ = false;
    // These are older than the birth, so history brings them.
    readings_.clear();
    statuses_.clear();
    const UtcTime today = driver_.time_of_day();
    std::vector<Metric> birth{session_metric(today, session_),
                              {std::string(rebirth_name), {}, today, DataType::boolean, 0.0}};
    for (const auto& [flow, metrics] : metrics_) {
        const bool is_writable = options_.allow_writes && metrics.format().flow().direction == Direction::down;
        metrics.declare_values(restate(flow, image_.sample(flow, port_.now())), is_writable, birth);
        const FlowStatus status = port_.status(flow);
        metrics.declare_status(today, status, birth);
        shown_[flow].state = status.state;
        shown_[flow].reason = status.reason;
    }
    for (const auto& [flow, metrics] : removed_) metrics.declare_values({today}, false, birth);
    sort_by_time(birth);
    sequence_ = 0;
    driver_.publish("NBIRTH", encode_payload(today, sequence_++, birth));
}

void EdgeNode::publish_data(std::vector<Metric> batch) {
    sort_by_time(batch);
    for (std::span rest(batch); !rest.empty();) {
        const std::size_t count = std::min(rest.size(), metrics_in_a_message);
        driver_.publish("NDATA", encode_payload(driver_.time_of_day(), sequence_++, rest.first(count)));
        rest = rest.subspan(count);
    }
}

const Datum& EdgeNode::restate(FlowId flow, Sample sample) {
    // Hosts may ignore a value that is dated before the last. No reading that has yet to come is older than D.
    Datum& shown = shown_[flow].datum;
    const UtcTime time = std::max(shown.time + 1ms, driver_.time_of_day() - metrics_.at(flow).format().flow().deadline);
    return shown = {time, std::move(sample.numbers), sample.quality};
}

void EdgeNode::add_readings(std::vector<Metric>& batch) {
    for (const Reading& reading : std::exchange(readings_, {})) {
        const auto listed = metrics_.find(reading.flow);
        if (listed == metrics_.end()) continue;
        const PayloadFormat& format = listed->second.format();
        Shown& shown = shown_[reading.flow];
        const bool is_fresh = port_.now() - reading.sent_after <= stale_after(format.flow());
        // With a long deadline, history may have been quicker.
        if (!is_fresh || reading.serial <= shown.last_historical || !sent_.add({reading.flow}, reading.serial))
            continue;
        Values values = format.unpack(reading.payload);
        const Quality quality = quality_of(values, true, shown.state);
        shown.datum = {reading.sampled, std::move(values.numbers), quality, reading.serial};
        listed->second.add_values(shown.datum, batch);
        ++counts_.live;
    }
}

void EdgeNode::add_statuses(std::vector<Metric>& batch) {
    for (const auto& [time, status] : std::exchange(statuses_, {})) {
        Shown& shown = shown_[status.flow];
        if (!metrics_.contains(status.flow) || (shown.state == status.state && shown.reason == status.reason)) continue;
        shown.state = status.state;
        shown.reason = status.reason;
        metrics_.at(status.flow).add_status(time, status, batch);
    }
}

void EdgeNode::add_changes(std::vector<Metric>& batch) {
    const Instant now = port_.now();
    if (now < last_sweep_ + sweep_gap) return;
    last_sweep_ = now;
    for (const auto& [flow, metrics] : metrics_) {
        Sample sample = image_.sample(flow, now);
        const Datum& shown = shown_[flow].datum;
        if (sample.quality != shown.quality || !are_same(sample.numbers, shown.numbers))
            metrics.add_values(restate(flow, std::move(sample)), batch);
    }
}

bool EdgeNode::add_history(std::size_t rows, std::vector<Metric>& batch) {
    bool has_passed = false;
    for (;; has_passed = true) {
        if (!page_) {
            page_ = driver_.next_page();
            next_row_ = 0;
            knows_pages_flows_ = false;
        }
        // A new flow's rows have to wait for its birth.
        if (!page_ || page_->lists > port_.directory().version) return has_passed;
        if (!std::exchange(knows_pages_flows_, true)) recall_removed_flows();
        if (needs_birth_) return has_passed;
        for (; next_row_ < page_->page.rows.size(); ++next_row_) {
            if (rows == 0) return has_passed;
            if (add_row(page_->page.rows[next_row_], batch)) --rows;
        }
        sent_.pass(std::exchange(page_, std::nullopt)->page);
    }
}

void EdgeNode::recall_removed_flows() {
    std::map<FlowId, Payload> unknown;
    for (const HistoryRow& row : std::span(page_->page.rows).subspan(next_row_)) {
        if (metrics_.contains(row.flow) || removed_.contains(row.flow) || sent_.has(row)) continue;
        Payload& example = unknown[row.flow];
        if (example.empty()) example = row.payload;
    }
    if (unknown.empty()) return;
    for (const FlowEntry& flow : with_removed(port_.directory()).flows) {
        const auto example = unknown.find(flow.spec.id);
        if (example == unknown.end()) continue;
        const PastFormat past = PastFormats(port_.directory(), flow.spec.id).format_of(example->second);
        FlowSpec spec = flow.spec;
        spec.payload_bytes = static_cast<std::uint8_t>(example->second.size());
        removed_.try_emplace(spec.id, flow.name, PayloadFormat(spec, past.format.instrument()));
        needs_birth_ = true;
    }
}

Datum EdgeNode::datum_of(const HistoryRow& row, const PayloadFormat& format) {
    const Direction direction = format.flow().direction;
    const Values values = row.payload.empty() ? Values{} : format.unpack(row.payload);
    Datum datum{row.at, values.numbers, quality_of(values, row, direction), row.serial, true};
    if (row.payload.empty()) return datum;

    const auto [past, is_new] = past_formats_.try_emplace({row.flow, row.payload.label.meaning, row.payload.size()});
    if (is_new) past->second = PastFormats(port_.directory(), row.flow).format_of(row.payload);
    const Values then = past->second.unpack(row.payload);
    if (then.numbers.empty()) return datum;
    // The present limits are not those of its time.
    datum.quality = quality_of(then, row, direction);
    if (!values.numbers.empty()) return datum;
    const std::vector<Variable>& earlier = past->second.format.variables();
    for (const Variable& variable : format.variables()) {
        const auto same = std::ranges::find(earlier, variable.name, &Variable::name);
        const double value = same != earlier.end() ? then.numbers.at(same - earlier.begin()) : 0;
        if (same == earlier.end() || (!same->units.empty() && same->units != variable.units) ||
            !misfit(variable.type, value).empty() ||
            (traits_of(same->type).whole && variable.type == ValueType::float32 && static_cast<float>(value) != value))
            datum.lacking.push_back(datum.numbers.size());
        datum.numbers.push_back(value);
    }
    return datum;
}

bool EdgeNode::add_row(const HistoryRow& row, std::vector<Metric>& batch) {
    const PlantMetrics& born = metrics_.contains(row.flow) ? metrics_ : removed_;
    const auto listed = born.find(row.flow);
    const bool may_not_have_moved = row.kind == RowKind::command && row.code != number(CommandOutcome::confirmed);
    if (listed == born.end() || may_not_have_moved || !sent_.add(SentRows::series_of(row), row.serial)) return false;
    listed->second.add_values(datum_of(row, listed->second.format()), batch);
    std::optional<Serial>& last = shown_[row.flow].last_historical;
    last = std::max(last, std::optional(row.serial));
    ++counts_.historical;
    return true;
}

}  // namespace punctual::bridge::sparkplug
