"""Five kinds of site that are unlike Marrowind. Results are compared by kind and seed, so every draw here is fixed."""
import math
import random

from plantgen.files import Flow, Keys, Plant, Point, Scenario
from plantgen.scenarios import WIFI_CHANNELS, alarms, event, names, scenario


class Site:
    def __init__(self, kind: str, seed: int) -> None:
        self.rng = random.Random(f"{kind} {seed}")
        self.name = f"{kind}-{seed}"
        self.radio: Keys = {"site_seed": seed}
        self.devices: dict[str, tuple[str, Point]] = {}
        self.flows: list[Flow] = []
        self.all_day: list[Keys] = []
        self.alarm: list[Keys] = []
        self.overload: list[Keys] = []

    def device(self, tag: str, role: str, at: Point) -> str:
        name = f"{tag}-{len(self.devices) + (1 if role == 'gateway' else 1000)}"
        self.devices[name] = (role, at)
        return name

    def flow(self, device: str, suffix: str, periods: tuple[int, int], promise: tuple[int, float], priority: int,
             payload: int, loop: str = "") -> None:
        direction = "down" if suffix == "OUT" else "up"
        self.flows.append(Flow(f"{device}.{suffix}", device, direction, *periods, *promise, priority, payload, loop))

    def near(self, at: Point, spread: float) -> Point:
        return self.rng.gauss(at[0], spread), self.rng.gauss(at[1], spread)

    def control_loop(self, places: list[Point], valves: int, deadline_ms: int = 60) -> None:
        loop = f"PIC-{101 + len({f.loop for f in self.flows} - {''})}"
        for at in places[:valves]:
            valve = self.device("PV", "actuator", at)
            self.flow(valve, "OUT", (250, 100), (deadline_ms, 0.99), 0, 5, loop)
            self.flow(valve, "ZT", (4000, 4000), (1000, 0.95), 3, 5)
        for at in places[valves:]:
            self.flow(self.device("PT", "sensor", at), "PV", (250, 50), (2 * deadline_ms, 0.95), 1, 5, loop)

    def instrument(self, at: Point, deadline_ms: int = 120) -> None:
        tag = self.rng.choices(["PT", "TT", "LT", "GT"], [42, 28, 26, 4])[0]
        device, pick = self.device(tag, "sensor", at), self.rng.choice
        if tag == "PT":
            self.flow(device, "PV", (1000, 50), (deadline_ms, 0.95), 2, pick([4, 5, 5, 6, 9]))
        elif tag == "TT":
            self.flow(device, "PV", (pick([1000, 2000]),) * 2, (500, 0.95), 3, pick([5, 10]))
        elif tag == "LT":
            self.flow(device, "PV", (pick([4000, 10000, 60000]),) * 2, (2500, 0.9), 3, pick([5, 14, 24]))
        else:
            self.flow(device, "PV", (3000, 3000), (600, 0.99), 0, 6)

    def can_burst(self) -> list[Flow]:
        return [f for f in self.flows if f.direction == "up" and f.min_period_ms == 50 < f.period_ms]

    def nearest(self, flows: list[Flow], to: Point, count: int) -> list[Flow]:
        return sorted(flows, key=lambda f: math.dist(self.devices[f.device][1], to))[:count]


def burst(flows: list[Flow], period_ms: int = 50) -> list[Keys]:
    return alarms(flows, for_s=90, period_ms=period_ms)


def jittered_grid(rng: random.Random, width: float, height: float, step: float) -> list[Point]:
    return [((i + rng.random()) * step, (j + rng.random()) * step)
            for i in range(round(width / step)) for j in range(round(height / step))]


def works(site: Site) -> None:
    """Marrowind's head count on an uneven site, with gateways where the buildings are."""
    rng = site.rng
    gateways = [(190 + 385 * column + rng.uniform(-65, 65), 195 + 385 * row + rng.uniform(-65, 65))
                for row in (0, 1) for column in (0, 1, 2)]
    for at in gateways:
        site.device("GW", "gateway", at)

    def covered(at: Point) -> bool:
        return min(math.dist(at, g) for g in gateways) < 260

    places = [at for at in jittered_grid(rng, 1150, 775, 24) if covered(at)]
    units = []
    for gateway in gateways * 2:
        angle, distance = rng.uniform(0, math.tau), rng.uniform(60, 190)
        units.append((gateway[0] + distance * math.cos(angle), gateway[1] + distance * math.sin(angle)))
    sizes = [rng.uniform(1, 3.5) for _ in units]
    crowd: list[Point] = []
    while len(places) + len(crowd) < 2580:
        at = site.near(rng.choices(units, sizes)[0], 28)
        crowd += [at] * covered(at)
    for n in range(40):
        centre, valves = rng.choice(crowd), 4 + n % 2
        crowd.sort(key=lambda at: math.dist(at, centre))
        site.control_loop(crowd[:valves + 4], valves)
        del crowd[:valves + 4]
    for at in rng.sample(places + crowd, len(places) + len(crowd)):
        site.instrument(at)
    site.alarm = burst(rng.sample(site.can_burst(), 500))
    site.overload = burst(site.nearest(site.can_burst(), rng.choice(units), 500))


def hall(site: Site) -> None:
    """One crowded building with few channels, several flows a device and heavy-tailed rates."""
    rng = site.rng
    width, height = rng.uniform(170, 230), rng.uniform(90, 125)
    site.radio |= {"gateway_radios": 2, "channels": sorted([15, 20, 25, 26, *rng.sample([11, 12, 17, 18, 22, 23], 3)]),
                   "fading_db": 3.5, "fading_s": 0.8}
    for at in ((3, rng.uniform(0, height)), (rng.uniform(0.3, 0.7) * width, 3), (width - 3, rng.uniform(0, height))):
        site.device("GW", "gateway", at)
    places = jittered_grid(rng, width, height, math.sqrt(width * height / 440))
    rng.shuffle(places)
    for _ in range(8):
        site.control_loop([places.pop() for _ in range(5)], 3, 75)
    sensors = [site.device("XT", "sensor", at) for at in places]
    channels = [(device, k) for device in sensors for k in range(rng.randint(1, 5))]
    rng.shuffle(channels)
    for rank, (device, k) in enumerate(channels, 1):
        period = round(15 * rank**1.1)
        promise = (160, 0.95) if rank <= 15 else rng.choice(
            [(100, 0.9), (250, 0.97), (600, 0.99), (2000, 0.998), (4000, 0.8)])
        fastest = 50 if rank > 15 and promise[1] < 0.98 else period
        site.flow(device, f"PV{k + 1}", (period, fastest), promise, rng.randint(1, 3),
                  rng.choice([4, 5, 6, 10, 20, 40]))
    site.all_day = [event("interference", 0, x_m=round(rng.uniform(0, width)), y_m=round(rng.uniform(0, height)),
                          power_dbm=6, channels=wifi, on_ms=2, off_ms=9) for wifi in WIFI_CHANNELS[::2]]
    site.alarm = burst(rng.sample(site.can_burst(), 30))
    site.overload = burst(rng.sample(site.can_burst(), 300))


def rack(site: Site) -> None:
    """A long, bent pipe rack, with no way round anything."""
    rng = site.rng
    site.radio["gateway_radios"] = 2
    spine, heading = [(0.0, 0.0)], 0.0
    for metre in range(1, 1800):
        heading += rng.uniform(-0.9, 0.9) if metre % 300 == 0 else 0
        spine.append((spine[-1][0] + math.cos(heading), spine[-1][1] + math.sin(heading)))
    for metre in (150, 650, 1150, 1650):
        site.device("GW", "gateway", site.near(spine[metre + rng.randint(-70, 70)], 4))
    for metre in range(0, 1800, 4):
        site.instrument(site.near(spine[metre], 4), 150)
    for _ in range(10):
        centre = rng.choice(spine)
        site.control_loop([site.near(centre, 7) for _ in range(6)], 3, 80)
    site.alarm = burst(rng.sample(site.can_burst(), 170))
    site.overload = burst(site.can_burst())


def yard(site: Site) -> None:
    """Dense clusters, most of which hang on chains of repeaters."""
    rng = site.rng
    site.radio["gateway_radios"] = 4
    hubs = [(0.0, 0.0), (420.0, 0.0), (210.0, 365.0)]
    for hub in hubs:
        site.device("GW", "gateway", site.near(hub, 10))
    clusters = list(hubs)
    chains = []
    for i, hub in enumerate(hubs):
        other = hubs[(i + 1) % 3]
        between = site.near(((hub[0] + other[0]) / 2, (hub[1] + other[1]) / 2), 8)
        angle = math.atan2(hub[1] - 122, hub[0] - 210) + rng.uniform(-0.7, 0.7)
        beyond = (hub[0] + 200 * math.cos(angle), hub[1] + 200 * math.sin(angle))
        clusters += [between, beyond]
        chains += [(hub, between), (other, between), (hub, beyond)]
    for a, b in chains:
        for step in range(2, 16):
            on_line = a[0] + (b[0] - a[0]) * step / 17, a[1] + (b[1] - a[1]) * step / 17
            site.device("RP", "repeater", site.near(on_line, 2))
    for centre in clusters:
        site.control_loop([site.near(centre, 15) for _ in range(8)], 4, 100)
        for _ in range(rng.randint(50, 80)):
            site.instrument(site.near(centre, 17), 240)
    site.alarm = burst(rng.sample(site.can_burst(), 100))
    site.overload = burst(site.can_burst())


def skid(site: Site) -> None:
    """A compact unit with five channels, where most of the traffic is commands."""
    rng = site.rng
    site.radio |= {"gateway_radios": 2, "channels": [11, 15, 20, 25, 26]}
    for x in (25, 105, 185):
        site.device("GW", "gateway", (x + rng.uniform(-20, 20), rng.uniform(0, 120)))
    places = jittered_grid(rng, 210, 120, 8)
    for _ in range(30):
        centre = rng.choice(places)
        places.sort(key=lambda at: math.dist(at, centre))
        site.control_loop(places[:6], 4)
        del places[:6]
    for at in places:
        site.instrument(at)
    valves = [f for f in site.flows if f.direction == "down"]
    site.alarm = burst(rng.sample(valves, 40), 100) + burst(rng.sample(site.can_burst(), 10))
    site.overload = burst(valves, 100) + burst(site.can_burst())


KINDS = {kind.__name__: kind for kind in (works, hall, rack, yard, skid)}


def make(kind: str, seed: int) -> tuple[Plant, dict[str, Scenario]]:
    site = Site(kind, seed)
    KINDS[kind](site)
    plant = Plant(site.name, site.radio, flows=site.flows)
    for name, (role, (x_m, y_m)) in site.devices.items():
        plant.add(name, role, (float(x_m), float(y_m)))
    death = event("power_off", 85, 30, disk="empty", devices=[site.rng.choice(names(plant.gateways()))])
    plays: dict[str, tuple[str, list[Keys]]] = {
        "quiet": ("An ordinary few minutes.", []),
        "alarm": ("An alarm that the site should carry.", site.alarm),
        "overload": ("More than the site can carry.", site.overload),
        "lost-gateway": ("A gateway loses power and its disk in the alarm.", [*site.alarm, death])}
    return plant, {name: scenario(comment, site.all_day + events, until_s=150, tail_s=5)
                   for name, (comment, events) in plays.items()}
