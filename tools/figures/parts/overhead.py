"""What eats capacity or refuses flows that could have been met: overhead, loose bounds and needless marks."""
import itertools

from figures.jobs import ETX, MTA, PUNCTUAL, ROUTERS, Contender, Job, Run, Summary
from figures.plots import COLOURS, Axes, line_style, panels
from figures.study import Steps, Study, scenario_file
from figures.tables import CONTROL_AIR, Measure, Table, Target, ratio

SCENARIOS = ("quiet", "alarm")
BOUND_COLUMNS = (("bound_ms", "stated", "-"), ("chebyshev_ms", "Chebyshev's", "--"))
NEEDLESS = Target(0.02, at_most=True)


def bounds(key: str) -> Measure:
    names = {"flows_covered": "flows whose bound covers q of their messages",
             "held_flows_covered": "the same, of the flows that were held",
             "messages_covered": "messages within their bound",
             "median_ratio": "bound over measured quantile, median",
             "chebyshev_median_ratio": "the same for Chebyshev's bound"}
    return Measure(names[key], lambda summary: summary["bounds"][key] if summary["bounds"]["flows"] else None,
                   lower_is_better=key.endswith("ratio"))


def per(summary: Summary, key: str, count: float) -> float | None:
    return ratio(summary["air"][key], count)


def on_time(summary: Summary) -> int:
    return int(summary["messages"]["promised_on_time"] + summary["messages"]["unpromised_on_time"])


BOUNDS: dict[Measure, float | None] = {
    bounds("flows_covered"): 1, bounds("held_flows_covered"): None, bounds("messages_covered"): None,
    bounds("median_ratio"): 1.3, bounds("chebyshev_median_ratio"): None,
}
OVERHEAD: dict[Measure, float | None] = {
    CONTROL_AIR: 0.05,
    Measure("piggybacked bytes a frame, its acknowledgement's included",
            lambda summary: per(summary, "piggybacked_bytes", summary["air"]["message_frames"]), ".1f", True): None,
    Measure("bytes of messages a frame",
            lambda summary: per(summary, "message_bytes", summary["air"]["message_frames"]), ".1f"): None,
    Measure("piggybacked bytes for each message on time",
            lambda summary: per(summary, "piggybacked_bytes", on_time(summary)), ".0f", True): None,
    Measure("frames for each message on time",
            lambda summary: per(summary, "frames", on_time(summary)), ".1f", True): None,
}


def measures_table(study: Study, title: str, scenarios: tuple[str, ...], limits: dict[Measure, float | None]) -> Table:
    table = Table(title, ["run", "figure", "target", str(PUNCTUAL), "verdict", str(MTA), str(ETX)])
    for plant in study.sites:
        for scenario in scenarios:
            ours, *others = (study.lab.runs(study.standard_jobs(router, plant, scenario)) for router in ROUTERS)
            for place, (measure, limit) in enumerate(limits.items()):
                table.add("" if place else f"{plant.name} `{scenario}`", measure.name, *measure.judged(limit, ours),
                          *map(measure.cell, others))
    return table


def plot_air(axes: Axes, runs: dict[Contender, Run]) -> None:
    below = [0.0] * len(runs)
    for key, name, colour in (("message_bytes", "messages", "#bbbbbb"), ("piggybacked_bytes", "piggybacked", "#e69f00"),
                              ("control_bytes", "frames with no message", "#333333")):
        heights = [per(run.summary, key, on_time(run.summary)) or 0 for run in runs.values()]
        axes.bar([str(router) for router in runs], heights, bottom=below, label=name, color=colour)
        below = [sum(pair) for pair in zip(below, heights)]
    axes.set(title="Overhead", ylabel="bytes on the air for each message on time", ylim=(0, 1.4 * max(below) + 1))


def plot_bounds(axes: Axes, runs: dict[Contender, Run]) -> None:
    for router, (column, name, dashes) in itertools.product(filter(runs.get, (PUNCTUAL, MTA)), BOUND_COLUMNS):
        style = line_style(router) | {"label": f"{router}, {name}", "linestyle": dashes}
        ratios = sorted(float(flow[column]) / float(flow["quantile_ms"]) for flow in runs[router].table("flows")
                        if flow[column] and flow["quantile_ms"])
        axes.plot(ratios, [place / len(ratios) for place in range(len(ratios))], **style)
    axes.axvspan(1, 1.3, color="grey", alpha=0.15)
    axes.set(title="Bounds: under 1 is wrong, over 1.3 loose", xlabel="bound over measured quantile",
             ylabel="share of flows", xlim=(0, 4))


def plot_unpromised(axes: Axes, runs: dict[Contender, Run]) -> None:
    axes.bar([str(router) for router in runs],
             [run.summary["messages"]["unpromised_on_time"] / run.summary["messages"]["sent"] for run in runs.values()],
             color=[COLOURS[router.router] for router in runs])
    axes.set(title="On time, but not promised", ylabel="share of messages")


def overhead(study: Study) -> Steps:
    yield [job for plant in study.sites for scenario in SCENARIOS for router in ROUTERS
           for job in study.standard_jobs(router, plant, scenario)]
    tables = [measures_table(study, "Bounds", SCENARIOS, BOUNDS),
              measures_table(study, "Overhead", ("alarm",), OVERHEAD)]
    runs = {router: run for router in ROUTERS
            if (run := study.lab.find(study.standard_jobs(router, study.sites[0], "alarm")[0]))}
    if runs:
        tables[-1].plot = "overhead.png"
        with panels(study.plots / tables[-1].plot, 1, 3) as [row]:
            for draw, axes in zip((plot_air, plot_bounds, plot_unpromised), row):
                draw(axes, runs)
    return tables


def needless(study: Study) -> Steps:
    main = study.sites[0]
    jobs = [Job(PUNCTUAL, plant, scenario_file(plant, scenario), forces_flows=True)
            for plant in study.sites for scenario in SCENARIOS]
    jobs += [Job(router, main, file, forces_flows=True)
             for router in (MTA, ETX) for file in (scenario_file(main, "quiet"), study.short_alarm(main, 30))]
    yield jobs
    table = Table("Needless refusals and marks", ["run", "router", "flows not held", "forced",
                                                  "of those, met", "needless share of all flows", "target", "verdict"])
    for job in jobs:
        cells: list[object] = [f"{job.plant.name} `{job.scenario.stem}`", job.contender]
        if run := study.lab.find(job):
            cells += [run.summary[key] for key in ("not_held", "forced", "could_be_met", "needless_share")]
            ours = job.contender == PUNCTUAL
            cells += [NEEDLESS, NEEDLESS.verdict(run.summary["needless_share"], [run])] if ours else ["", ""]
        table.add(*cells)
    return [table]
