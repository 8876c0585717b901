"""`watch --metrics`."""
import contextlib
import os
import re
import signal
import urllib.request

from live_plant import FLOWS, ServingTest, children_of, eventually


class FlowMetrics(ServingTest):
    def scrape(self) -> dict[str, float]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http://127.0.0.1:{self.port}/metrics", timeout=5) as page:
            found = re.findall(r"^punctual_flow_(.*) (\S+)$", page.read().decode(), re.MULTILINE)
            return {series.replace(',loop=""', ""): float(value) for series, value in found}
        return {}

    def await_series(self, series: str) -> dict[str, float]:
        return eventually(lambda: all_series if (all_series := self.scrape()).get(series, 0) > 0 else None)

    def test_a_flow_shows_its_budget_its_misses_and_its_mark(self) -> None:
        (self.plant / "flows.csv").write_text(FLOWS.replace("PT-3.PV", r"PT\3"))
        sensor = children_of(self.run_plant())["PT-1"]
        self.port = self.free_port()
        watch = self.start("watch", "PT-1", "PT-3", "PV-1", "--metrics", str(self.port))
        well = self.await_series('admitted{flow="PT-1.PV"}')
        self.assertEqual([well[name + '{flow="PT-1.PV"}'] for name in ("budget", "deadline_seconds")], [200, 0.5])
        self.assertGreater(well['readings_total{flow="PT-1.PV"}'], 0)
        self.assertIn(r'budget{flow="PT\\3"}', well)
        self.assertNotIn('budget{flow="PT-2.PV"}', well)
        self.await_series('failed_safe{flow="PV-1.OUT"}')

        # Readings that wait in its socket for longer than their deadline are misses.
        watch.send_signal(signal.SIGSTOP)
        stored = len(self.attempt("history", "PT-1.PV"))
        eventually(lambda: len(self.attempt("history", "PT-1.PV")) > stored + 5)
        watch.send_signal(signal.SIGCONT)
        self.await_series('misses{flow="PT-1.PV"}')

        os.kill(sensor, signal.SIGSTOP)
        self.addCleanup(os.kill, sensor, signal.SIGCONT)
        marked = self.await_series('state{flow="PT-1.PV",state="degraded",cause="device_silent"}')
        self.assertEqual(marked['admitted{flow="PT-1.PV"}'], 0)
        self.assertGreater(marked['marks_total{flow="PT-1.PV"}'], 0)
