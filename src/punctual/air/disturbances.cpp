#include "punctual/air/disturbances.hpp"

#include "punctual/air/decibels.hpp"
#include "punctual/air/mixing.hpp"
#include "punctual/air/modelled_links.hpp"

namespace punctual {

Disturbances::Disturbances(const Site& site, const Layout& layout, std::uint64_t seed, Duration memory)
    : layout_(layout),
      site_(site),
      ignored_dbm_(site.radio().noise_dbm - ignored_under_noise_db),
      seed_(seed),
      memory_(memory),
      random_(mix(seed, "loss")),
      exposures_(layout.devices()) {}

void Disturbances::add(const Event& event, std::size_t area) {
    const Span lasts = span_of(event);
    if (const auto* source = std::get_if<event::Interference>(&event.what)) {
        add_source(*source, lasts, area);
    } else if (const auto* obstruct = std::get_if<event::Obstruct>(&event.what)) {
        obstructions_.push_back({lasts, mark(obstruct->devices, area), static_cast<float>(obstruct->loss_db)});
    } else if (const auto* loss = std::get_if<event::Loss>(&event.what)) {
        losses_.push_back({lasts, mark(loss->devices, area), loss->drop, loss->corrupt});
    }
}

void Disturbances::add_source(const event::Interference& settings, Span lasts, std::size_t area) {
    for (Source& known : sources_) {
        const bool is_same =
            known.settings == settings && known.lasts.from == lasts.from && known.lasts.until == lasts.until;
        if (is_same && known.areas.insert(area).second) return;
    }
    const auto index = static_cast<std::uint32_t>(sources_.size());
    Source& source = sources_.emplace_back(Source{
        .lasts = lasts, .settings = settings, .areas = {area}, .random = Random(mix(mix(seed_, "source"), index))});
    for (const Channel channel : settings.channels) {
        const std::size_t own = channel_index(channel);
        source.shares.at(own) += 1;
        if (own > 0) source.shares.at(own - 1) += from_db(-adjacent_rejection_db);
        if (own + 1 < channel_count) source.shares.at(own + 1) += from_db(-adjacent_rejection_db);
    }
    const bool steady = settings.mean_off == 0us;
    source.on.push_back({lasts.from, steady ? end_of_time : lasts.from + source.random.exponential(settings.mean_on)});

    for (std::size_t device = 0; device < site_.devices().size(); ++device) {
        const std::optional<Position>& place = site_.devices()[device].position;
        if (!place) throw BadInput("an interference event needs x_m and y_m for every device in devices.csv");
        const double metres = std::hypot(place->x_m - settings.position.x_m, place->y_m - settings.position.y_m);
        const auto exponent = static_cast<float>(site_.area_of(device).radio.path_loss_exponent);
        const double dbm = settings.power_dbm - distance_loss_db(static_cast<float>(metres * metres), exponent);
        if (dbm >= ignored_dbm_) exposures_[device].push_back({index, from_db(static_cast<float>(dbm))});
    }
}

Mishap Disturbances::draw_mishap(RadioId radio, TrueTime now) {
    Mishap mishap = Mishap::none;
    for (const Loss& loss : losses_) {
        if (!loss.lasts.holds(now) || !loss.devices[layout_.device_of(radio)]) continue;
        const double draw = random_.uniform();
        if (draw < loss.drop) return Mishap::dropped;
        if (draw < loss.drop + loss.corrupt) mishap = Mishap::corrupted;
    }
    return mishap;
}

void Disturbances::add_bursts(RadioId radio, Channel channel, Span during, Bursts& bursts) {
    if (sources_.empty()) return;
    for (const Exposure exposure : exposures_[layout_.device_of(radio)]) {
        Source& source = sources_[exposure.source];
        const float milliwatts = exposure.milliwatts * source.shares[channel_index(channel)];
        if (milliwatts == 0 || !source.lasts.overlaps(during)) continue;
        const Span possible = during.within(source.lasts);
        extend(source, during.until);
        for (const Span on : source.on) {
            if (on.overlaps(possible)) bursts.push_back({on.within(possible), milliwatts});
        }
    }
}

void Disturbances::extend(Source& source, TrueTime now) const {
    while (source.on.back().until <= now) {
        const TrueTime start =
            source.on.back().until + std::max(1us, source.random.exponential(source.settings.mean_off));
        source.on.push_back({start, start + source.random.exponential(source.settings.mean_on)});
        while (source.on.size() > 1 && source.on.front().until < now - memory_) source.on.pop_front();
    }
}

float Disturbances::sum_obstructions_db(Link link, TrueTime now) const {
    const std::size_t from = layout_.device_of(link.from);
    const std::size_t to = layout_.device_of(link.to);
    float loss_db = 0;
    for (const Obstruction& obstruction : obstructions_) {
        if (obstruction.lasts.holds(now) && from != to && (obstruction.devices[from] || obstruction.devices[to])) {
            loss_db += obstruction.loss_db;
        }
    }
    return loss_db;
}

std::vector<bool> Disturbances::mark(const DeviceIndexes& devices, std::size_t area) const {
    std::vector<bool> marked(layout_.devices());
    for (const std::size_t device : devices) marked.at(site_.areas().at(area).first_device + device) = true;
    return marked;
}

}  // namespace punctual
