"""The alarm on the main plant and on each kind of uneven site, with many radios a gateway and with few."""
from pathlib import Path

from figures.jobs import ETX, MTA, PUNCTUAL, Contender, Job, Run
from figures.study import Steps, Study, scenario_file
from figures.tables import NOT_RUN, PROMISED_SHARE, VALVES, Measure, Table, broken_cell, ratio, shown

RADIOS = (8, 2)
LOOPS = Measure("share of loops held", lambda summary: ratio(summary["loops_held"], summary["loops"]), ".2f")
MEASURES = (PROMISED_SHARE, VALVES, LOOPS)
COLD = "cold"

# The runs behind one figure, each a plant and a run's seed.
Samples = list[tuple[Path, int]]


def samples_by_site(study: Study) -> dict[str, Samples]:
    main = study.sites[0]
    uneven = {kind: [(study.make_plant("uneven", f"{kind}-{seed}", kind, f"--seed={seed}"), 1)
                     for seed in study.site_seeds] for kind in study.kinds}
    return {main.name: [(main, seed + 1) for seed in range(len(study.site_seeds))]} | uneven


def jobs_of(study: Study, samples: Samples, radios: int, contender: Contender, start: str) -> list[Job]:
    arguments = (f"--set=radio.gateway_radios={radios}", *(() if start == COLD else study.settled()))
    return [Job(contender, plant, scenario_file(plant, "alarm"), seed, arguments) for plant, seed in samples]


def worst(measure: Measure, runs: list[Run]) -> float | None:
    return next(iter(measure.worst_first(runs)), None)


def brief_cell(runs: list[Run]) -> str:
    if not runs:
        return NOT_RUN
    figures = ", ".join(shown(worst(measure, runs)) for measure in (PROMISED_SHARE, VALVES))
    return figures + " **(a promise broke)**" * any(run.broken() for run in runs)


def seeds_text(study: Study) -> str:
    count, layouts = len(study.site_seeds), ", ".join(map(str, study.site_seeds))
    if count == 1:
        return f"One run each, with layout {layouts} of the uneven sites"
    return f"The worst of {count} seeds on {study.sites[0].name}, and of layouts {layouts} of the uneven sites"


def sites(study: Study) -> Steps:
    starts = list(dict.fromkeys([study.start(), COLD]))
    cases = [*((PUNCTUAL, start) for start in starts), (MTA, study.start()), (ETX, study.start())]
    rows = {(site, radios): [jobs_of(study, samples, radios, *case) for case in cases]
            for site, samples in samples_by_site(study).items() for radios in RADIOS}
    yield [job for row in rows.values() for jobs in row for job in jobs]

    whole = Table(f"`alarm` on each kind of site. {seeds_text(study)}",
                  ["site", "radios", "router", "start", *(measure.name for measure in MEASURES), "promises broken"])
    later = f", and settled is {study.settle_s} s later" if study.settle_s else ""
    brief = Table(f"The promised share of all messages, and of valves' commands. {seeds_text(study)}. "
                  f"Cold is when the scenario begins its alarm{later}.",
                  ["site", "radios a gateway", *(f"`punctual`, {start}" for start in starts),
                   f"the better baseline, {study.start()}"], in_readme=True)
    for (site, radios), row in rows.items():
        results = [study.lab.runs(jobs) for jobs in row]
        ours, baselines = results[:len(starts)], results[len(starts):]
        for (contender, start), runs in zip(cases, results):
            whole.add(site, radios, contender, start, *(measure.cell(runs) for measure in MEASURES), broken_cell(runs))
        better = max(baselines, key=lambda runs: worst(PROMISED_SHARE, runs) or 0) if all(baselines) else []
        brief.add(site, radios, *map(brief_cell, [*ours, better]))
    return [whole, brief]
