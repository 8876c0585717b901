"""Turns the processes' reports into figures and a verdict."""
import json
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .layout import WARM_UP_S, Layout

Report = dict[str, Any]
MOST_MISSED = 0.001
MOST_P99_MS = 5
# One in a hundred of an area's flows. The mesh's own losses keep a few marked at any time.
MOST_UNADMITTED = 26
ROLES = "gateway", "primary", "standby", "historian"


def quantile_ms(delays: Counter[int], share: float) -> float:
    left = share * delays.total()
    for microseconds in sorted(delays):
        left -= delays[microseconds]
        if left <= 0:
            return microseconds / 1000
    return float("nan")


def spread(delays: Counter[int]) -> str:
    return " ".join(f"{quantile_ms(delays, share):6.2f}" for share in (0.5, 0.99, 0.999))


def merged(histograms: Iterable[list[list[int]]]) -> Counter[int]:
    total: Counter[int] = Counter()
    for histogram in histograms:
        for microseconds, count in histogram:
            total[microseconds] += count
    return total


def bits(edges: list[int]) -> int:
    """A flow's runs of serials, as a set in the bits of a number."""
    return sum((1 << end) - (1 << first) for first, end in zip(edges[::2], edges[1::2]))


class Judge:
    """`wrongs` are broken promises. `shortfalls` are missed aims, which a busy machine can cause too."""

    def __init__(self, layout: Layout, folders: list[Path]) -> None:
        self.layout = layout
        found = {file.stem: file for folder in folders for file in folder.glob("**/*.json")}
        self.roles = {part.name: part.orders["role"] for part in layout.parts()}
        if absent := [name for name in self.roles if name not in found]:
            raise ValueError(f"there is no report from {', '.join(absent)}")
        self.reports: dict[str, Report] = {name: json.loads(found[name].read_text()) for name in self.roles}
        self.lines: list[str] = []
        self.wrongs: list[str] = []
        self.shortfalls: list[str] = []
        restarted = {name.partition(".")[0] for name, report in self.reports.items()
                     if not report.get("first_start", True)}
        self.upset = restarted | ({layout.cut[0]} if layout.cut[1] else set())

    def judge(self) -> None:
        for step in self.time_spent, self.stages, self.traffic, self.marks, self.history:
            step()

    def gateways(self, area: str) -> list[Report]:
        return [self.reports[f"{area}.{gateway}"] for gateway in self.layout.addresses_of(area)]

    def desk(self, area: str, role: str) -> Report:
        client = next(name for name in self.layout.clients_of(area) if name.startswith(role))
        desk: Report = self.reports[client]["areas"][area]
        return desk

    def seconds(self, area: str, role: str) -> list[Report]:
        """All of the alarm's, but for an area's while it is cut off and for the two in which its links come back."""
        cut_area, cut = self.layout.cut
        left_out = range(cut.start - 1, cut.stop + 2) if cut and area == cut_area else range(0)
        return [second for at, second in enumerate(self.desk(area, role)["seconds"])
                if at >= WARM_UP_S and at not in left_out]

    def time_spent(self) -> None:
        """The first two columns are of all a process's threads, and `no core` and `idle` of its loop's."""
        headings = "computing", "kernel", "on disk", "no core", "idle", "MB"
        self.lines.append("%, mean/worst     " + "".join(f"{heading:>10}" for heading in headings))
        cores = 0.0
        # A gateway that came back after the end has timed nothing.
        timed = {name: report["time"] for name, report in self.reports.items() if report["time"].get("wall_s", 0) > 1}
        for role in ROLES:
            spent = [each for name, each in timed.items() if self.roles[name] == role]
            computing, kernel, disk, queued, ran = (
                [100 * each.get(key, 0) / each["wall_s"] for each in spent]
                for key in ("computing_s", "kernel_s", "disk_s", "loop_queued_s", "loop_ran_s"))
            cores += (sum(computing) + sum(kernel)) / 100
            idle = [100 - sum(busy) for busy in zip(queued, ran)]
            cells = [f"{sum(each) / len(each):.0f}/{max(each):.0f}" for each in (computing, kernel, disk, queued)]
            cells += [f"{sum(idle) / len(idle):.0f}/{min(idle):.0f}", str(max(each["memory_mb"] for each in spent))]
            self.lines.append(f"  {len(spent):3} {role:12}" + "".join(f"{cell:>10}" for cell in cells))
        written = sum(each["written_bytes"] / each["wall_s"] for each in timed.values())
        self.lines.append(f"  in all {cores:.1f} cores, and {written / 1e6:.0f} MB/s written")

    def stages(self) -> None:
        stages: dict[str, Counter[int]] = {name: Counter() for name in
                                           ("into the gateway", "onto two disks", "to the primary")}
        syncs: Counter[int] = Counter()
        for area in self.layout.names:
            whole = {(flow, serial): delay for flow, serial, delay in self.desk(area, "primary")["traces"]}
            for gateway in self.gateways(area):
                syncs += merged([gateway["syncs"]])
                for flow, serial, taken, stored in gateway["traces"]:
                    if (flow, serial) in whole:
                        for stage, delay in zip(stages.values(), (taken, stored, whole[flow, serial] - taken - stored)):
                            stage[delay] += 1
        self.lines.append("wired delay, ms        p50    p99  p99.9")
        self.lines += [f"  {name:17} {spread(delays)}" for name, delays in stages.items()]
        self.lines.append(f"  {'(one disk write)':17} {spread(syncs)}")

    def traffic(self) -> None:
        names = self.layout.names
        groups = [(f"{role}, all", role, names) for role in ROLES[1:]]
        groups += [(f"primary, {area}", "primary", [area]) for area in sorted(self.upset)[:3]]
        for title, role, areas in groups:
            seconds = [second for area in areas for second in self.seconds(area, role)]
            offered, missed = (sum(second[key] for second in seconds) for key in ("offered", "missed"))
            delays = merged(second["delays"] for second in seconds)
            self.lines.append(f"  {title:17} {spread(delays)}  missed {missed} = {missed / offered:.4%}")
            if areas is names and missed >= MOST_MISSED * offered:
                self.shortfalls.append(f"{role} missed {missed / offered:.2%}")
            if areas is names and not quantile_ms(delays, 0.99) < MOST_P99_MS:
                self.shortfalls.append(f"{role} has a p99 of {quantile_ms(delays, 0.99)} ms")
        readings = commands = confirmed = 0.0
        for area in names:
            primary, standby = self.seconds(area, "primary"), self.seconds(area, "standby")
            readings += sum(second["offered"] for second in primary) / len(primary)
            commands += sum(second["commands"] for second in primary) / len(primary)
            confirmed += sum(second["confirmed"] for second in primary + standby) / len(primary)
        self.lines.append(f"{readings + commands:,.0f} messages/s for {self.layout.seconds} s, with {commands:,.0f} "
                          f"commands; {1 - confirmed / commands:.2%} of those unconfirmed (the model loses 0.05%)")

    def marks(self) -> None:
        causes: Counter[str] = Counter()
        upset = []
        of_mesh = in_faults = 0
        fault_seconds = {at + after for at in (*self.layout.kill[1], *self.layout.cut[1]) for after in range(3)}
        for area in self.layout.names:
            desk = self.desk(area, "primary")
            marks = [cause for at, _, cause in desk["marks"] if at >= WARM_UP_S and cause != "mesh"]
            of_mesh += sum(at >= WARM_UP_S and cause == "mesh" for at, _, cause in desk["marks"])
            if area in self.upset:
                upset.append(f"{area} {len(marks)}")
            else:
                causes.update(marks)
                in_faults += sum(cause != "mesh" and int(at) in fault_seconds for at, _, cause in desk["marks"])
            if (unadmitted := max(desk["unadmitted_at_alarm"], desk["unadmitted_at_end"])) > MOST_UNADMITTED:
                self.shortfalls.append(f"{area} began or ended the alarm with {unadmitted} flows not admitted")
        self.lines.append(f"marks: {of_mesh} after the mesh's own losses; others in upset areas: "
                          f"{', '.join(upset) or 'none'}; elsewhere: {dict(causes) or 'none'}")
        if causes:
            self.lines.append(f"  of those, {in_faults} in the {len(fault_seconds)} s of the planned faults")
            self.shortfalls.append(f"{causes.total()} marks in areas that had no fault")

    def history(self) -> None:
        acknowledged = on_one = on_none = wrong = 0
        answers: Counter[str] = Counter()
        for area in self.layout.names:
            desks = [self.desk(area, role) for role in ROLES[1:]]
            gateways = self.gateways(area)
            wrong += sum(each["wrong"] for each in desks + gateways)
            for flow in range(len(desks[0]["got"])):
                got = once = twice = 0
                for desk in desks:
                    got |= bits(desk["got"][flow])
                for gateway in gateways:
                    stored = bits(gateway["stored"][flow])
                    twice |= once & stored
                    once |= stored
                acknowledged += got.bit_count()
                on_one += (got & once & ~twice).bit_count()
                on_none += (got & ~once).bit_count()
            asked = dict(self.desk(area, "historian")["history"])
            if doubt := asked.pop("doubt"):
                self.shortfalls.append(f"history of {area} is in doubt: {doubt}")
            answers.update(asked)
        self.lines.append(f"{acknowledged:,} readings were handed over: {on_none} are on no disk, {on_one} on only "
                          f"one, {wrong} wrong; `history` lacks {answers['absent']} of {answers['asked']:,}")
        if on_none or on_one or answers["absent"]:
            self.wrongs.append("acknowledged readings are not safe")
        if wrong:
            self.wrongs.append("readings were late, repeated, out of order or altered")
        if answers["unanswered"]:
            self.shortfalls.append(f"history left {answers['unanswered']} questions unanswered")
