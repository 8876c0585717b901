"""The page in a real browser, as `punctual view` serves it."""
import contextlib
import csv
import http.client
import json
import re
import shutil
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import urlopen

from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

from browser import PATIENCE_S, PILOT, PUNCTUAL, PageTest
from known_issue import above, below, equal_to, expect_known_issue
from ports import free_ports

MARKUP = "<img src=x onerror=alert(1)>"
SCENARIO = """
duration_s = 83
score = [60, 80]
[[event]]
type = "power_off"
at_s = 70
devices = ["PT-1040"]
"""
# Eight hours of a plant that is cheap to simulate, in which one gateway is out for less than a step of the page.
LONG_SCENARIO = """
duration_s = 28800
score = [60, 28790]
[[event]]
type = "power_off"
at_s = 10000
for_s = 30
devices = ["GW-1"]
"""
LONG_PLANT = {"plant.toml": 'name = "long"\n',
              "devices.csv": "device,role,x_m,y_m\nGW-1,gateway,0,0\nGW-2,gateway,9,0\n"
                             "GW-3,gateway,0,9\nPT-1,sensor,1,1\n",
              "flows.csv": "flow,device,direction,period_ms,deadline_ms,q\nPT-1.PV,PT-1,up,8000,4000,0.9\n"}
# One step of 6 m is a good link, and two are none.
STEP_BY_STEP = "[radio]\nshadowing_db = 0\npath_loss_exponent = 6\nfading_db = 1\nchannel_spread_db = 1\n"
# No mesh can keep PIC-101 without GW-1.
ISLAND_PLANT = {"plant.toml": STEP_BY_STEP,
                "devices.csv": "device,role,x_m,y_m\nGW-1,gateway,100,0\nGW-2,gateway,0,0\nGW-3,gateway,-100,0\n"
                               "PT-1,sensor,106,0\nPV-1,actuator,94,0\nA,sensor,6,0\nB,sensor,12,0\nC,sensor,18,0\n"
                               "D,sensor,-94,0\n",
                "flows.csv": "flow,device,direction,period_ms,deadline_ms,q,loop\n"
                             "PT-1.PV,PT-1,up,250,120,0.95,PIC-101\nPV-1.OUT,PV-1,down,250,60,0.99,PIC-101\n"
                             + "".join(f"{name}.PV,{name},up,250,2000,0.9,PIC-102\n" for name in "ABCD")}
TWO_LOST = """
duration_s = 123
score = [60, 120]
[[event]]
type = "power_off"
at_s = 70
devices = ["GW-1"]
[[event]]
type = "power_off"
at_s = 110
devices = ["GW-2"]
"""


def whole_again(record: Path, loop: str, after_s: float) -> float:
    """When the record next has all the flows of a loop admitted, in seconds."""
    def rows(name: str) -> list[dict[str, str]]:
        return list(csv.DictReader((record / name).read_text().splitlines()))

    states = {row["flow"]: "pending" for row in rows("flows.csv") if row["loop"] == loop}
    for row in sorted(rows("status.csv"), key=lambda row: int(row["t_us"])):
        if row["flow"] in states:
            states[row["flow"]] = row["state"]
            if (time := int(row["t_us"]) / 1e6) > after_s and set(states.values()) == {"admitted"}:
                return time
    raise AssertionError(f"{loop} is never whole again")


class Page(PageTest):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        (cls.folder / "scenario.toml").write_text(SCENARIO)
        subprocess.run([PUNCTUAL, "sim", PILOT, cls.folder / "scenario.toml", "--record", cls.folder / "record"],
                       stdout=subprocess.DEVNULL, check=True)

    def test_a_dead_device_is_an_alarm_that_leads_to_its_flow(self) -> None:
        self.browser.get_log("browser")
        url = self.view(PILOT, self.folder / "record")
        self.browser.get(url + "#t=75")
        self.wait_for_text(".alarm", "Device silent: PT-1040")
        self.assertEqual(sum(int(count) for count in self.texts("#states b")), 69)
        self.assertIn("all kept", self.texts("#figures")[0])

        self.browser.find_element(By.XPATH, "//button[b='Device silent: PT-1040']").click()
        self.wait_for_text("#flow-count", "PT-1040")
        self.assertRegex("|".join(self.texts("#rows .row")), r"PT-1040.PV\sdegraded")

        self.browser.find_element(By.ID, "time").send_keys("\ue012" * 10)  # The left arrow.
        self.wait_for_text("#clock", "At 65 s")
        self.assertNotIn("Device silent: PT-1040", self.texts(".alarm b"))

        for canvas in ("map", "timeline", "flow-chart"):
            colours = self.browser.execute_script(
                "const c = document.getElementById(arguments[0]);"
                "const pixels = c.getContext('2d').getImageData(0, 0, c.width, c.height).data;"
                "return new Set(new Uint32Array(pixels.buffer)).size", canvas)
            self.assertGreater(colours, 20, canvas)
        fetched = self.browser.execute_script("return performance.getEntriesByType('resource').map((e) => e.name)")
        self.assertEqual({urlsplit(name).netloc for name in fetched}, {urlsplit(url).netloc})
        self.assertEqual(self.browser.get_log("browser"), [])

    def plant_of(self, name: str, files: dict[str, str]) -> Path:
        (self.folder / name).mkdir()
        for file, text in files.items():
            (self.folder / name / file).write_text(text)
        return self.folder / name

    def record_of(self, name: str, plant: Path, scenario: str, *options: str) -> Path:
        (self.folder / f"{name}.toml").write_text(scenario)
        subprocess.run([PUNCTUAL, "sim", plant, self.folder / f"{name}.toml", "--record", self.folder / name,
                        *options], stdout=subprocess.DEVNULL, check=False)
        return self.folder / name

    def test_a_lost_gateway_is_an_alarm_while_it_is_lost_and_the_sound_one_is_not_blamed(self) -> None:
        url = self.view(PILOT, self.record_of("two lost", PILOT, TWO_LOST))
        for seconds, lost in ((69, range(0)), (72, range(1)), (109, range(1)), (120, range(2))):
            self.browser.get(f"{url}#t={seconds}")
            self.wait_for_text("#clock", f"At {seconds} s")
            self.assertEqual(self.texts("#gateways"), [f"{3 - len(lost)} of 3"])
            titles = [text for text in self.texts(".alarm b") if "Gateway" in text]
            self.assertEqual(titles, [f"Gateway lost: GW-{each + 1}" for each in lost])
            self.assertNotIn("GW-3", "".join(self.texts(".alarm b")))
            moment = self.browser.execute_script(f"return fetch('moment/{seconds - 1}.json').then((r) => r.json())")
            self.assertFalse({device["via"] for device in moment["devices"]} & set(lost))
            self.assertEqual([moment["devices"][each]["load"] for each in lost], [0] * len(lost))

    def test_a_flow_has_as_many_hops_as_the_map_draws_just_after_a_gateways_loss(self) -> None:
        url = self.view(PILOT, self.record_of("rerouted", PILOT, TWO_LOST))
        plant = json.load(urlopen(url + "plant.json"))
        for step in range(69, 76):
            moment = json.load(urlopen(f"{url}moment/{step}.json"))
            for flow, now in zip(plant["flows"], moment["flows"], strict=True):
                way = [flow["device"]]
                while (via := moment["devices"][way[-1]]["via"]) not in (None, *way):
                    way.append(via)
                if not flow["down"] and plant["devices"][way[-1]]["role"] == "gateway":
                    self.assertEqual(now["hops"], len(way) - 1, (step, flow["name"]))

    def test_an_alarm_that_blames_a_gateway_does_not_call_it_a_relay_or_on_trial(self) -> None:
        self.browser.get(self.view(PILOT, self.folder / "record"))
        labels = self.browser.execute_script(
            "const plant = {devices: [{name: 'GW-1', role: 'gateway'}]};"
            "return import('./lists.js').then(({labelOf}) => arguments[0].map((title) =>"
            "    labelOf(plant, {title, blame: 0})))", ["on trial", "busy relay"])
        self.assertEqual(labels, ["On trial after trouble at GW-1", "Busy gateway: GW-1"])

    def test_a_long_record_opens_at_a_gateways_short_loss(self) -> None:
        plant = self.plant_of("long plant", LONG_PLANT)
        self.browser.get(self.view(plant, self.record_of("long", plant, LONG_SCENARIO)))
        self.wait_for_text(".alarm", "Gateway lost: GW-1")
        self.assertRegex(self.texts(".alarm")[0], r"from 1000[01](\.\d)? s to 1003\d(\.\d)? s")

        self.browser.find_element(By.ID, "events-tab").click()
        self.browser.find_element(By.XPATH, "//*[@id='events']/button[b='Gateway GW-1: lost']").click()
        self.wait_for_text("#clock", "At 1000")
        self.assertEqual(self.texts("#gateways"), ["2 of 3"])
        self.browser.find_element(By.ID, "time").send_keys(Keys.LEFT * 5)
        self.wait_for_text("#clock", "At 999")
        self.assertEqual(self.texts("#gateways"), ["3 of 3"])
        self.browser.refresh()
        self.wait_for_text("#clock", "At 999")
        self.browser.find_element(By.ID, "zoom").click()
        self.wait_for_text("#clock", "The worst from 9984 s to 10080 s")
        self.browser.find_element(By.ID, "zoom").click()
        self.wait_for_text("#clock", "At 10032 s")

    def test_a_gateways_outage_names_its_loops_and_is_listed_with_the_times_lost_and_back(self) -> None:
        scenario = TWO_LOST[:TWO_LOST.rindex("[[event]]")] + "for_s = 15\n"
        record = self.record_of("outage", self.plant_of("island", ISLAND_PLANT), scenario)
        self.browser.get(self.view(record) + "#t=80")
        self.wait_for_text(".alarm", "1 loop: PIC-101")
        self.assertFalse(self.browser.find_element(By.ID, "zoom").is_displayed())

        self.browser.find_element(By.ID, "loads-tab").click()
        ranking = [text.split() for text in self.texts("#loads .entry")]
        self.assertEqual([row[0] for row in ranking[:4]], ["Gateway"] * 3 + ["Relay"])
        self.assertEqual(ranking[2][1:3], ["GW-1", "0"])
        self.assertEqual(self.texts("#loads .degraded b"), ["Gateway GW-1"])
        relays = [int(row[2]) for row in ranking[3:]]
        self.assertEqual(relays, sorted(relays, reverse=True))
        self.browser.find_element(By.CSS_SELECTOR, "#loads .entry").click()
        self.wait_for_text("#flow-count", f"at or through {ranking[0][1]}")

        self.browser.find_element(By.ID, "events-tab").click()
        events = "|".join(self.texts("#events .entry"))
        self.assertRegex(events, r"Gateway GW-1: lost[^|]*at 7[01][.\d]* s, back at 8[5-9]")
        [back] = re.findall(r"Loop PIC-101: lost[^|]*at 7[01][.\d]* s, back at ([.\d]+)", events)
        self.assertAlmostEqual(float(back), whole_again(record, "PIC-101", 80), delta=0.1)
        self.browser.find_element(By.XPATH, "//*[@id='events']/button[b='Gateway GW-1: lost']").click()
        self.wait_for(lambda: self.texts("#clock")[0] in ("At 71 s", "At 72 s"))

    def test_a_relay_is_loaded_by_the_commands_that_pass_it(self) -> None:
        url = self.view(PILOT, self.folder / "record")
        plant, moment = (json.load(urlopen(url + name)) for name in ("plant.json", "moment/64.json"))
        commands: dict[int, list[int]] = {}
        for place, flow in enumerate(moment["flows"]):
            for relay in flow.get("way_down", [])[1:-1]:
                commands.setdefault(relay, []).append(place)
        for relay, valves in commands.items():
            passing = sum(moment["flows"][valve]["per_s"] for valve in valves)
            self.assertGreater(moment["devices"][relay]["load"], passing - 0.5)
        busiest = max(commands, key=lambda relay: float(moment["devices"][relay]["load"]))
        self.browser.get(url + "#t=65")
        self.wait_for_text("#flow-count", "69")
        self.browser.find_element(By.ID, "loads-tab").click()
        title = f"Relay {plant['devices'][busiest]['name']}"
        self.wait_for_text("#loads .entry", title)
        self.browser.find_element(By.XPATH, f"//*[@id='loads']//button[b='{title}']").click()
        for valve in commands[busiest]:
            self.wait_for_text("#rows .row", plant["flows"][valve]["name"])

    def test_the_maps_tip_follows_the_moment(self) -> None:
        record = self.record_of("tip", self.plant_of("tip plant", ISLAND_PLANT), TWO_LOST)
        self.browser.get(self.view(record) + "#t=65")
        self.wait_for_text("#flow-count", "6")
        chart = self.browser.find_element(By.ID, "map")
        for _ in range(20):
            if "GW-1" not in self.texts("#tip")[0]:
                chart.send_keys(Keys.ARROW_RIGHT)
        self.assertIn("GW-1, gateway\n", self.texts("#tip")[0])
        self.browser.execute_script("location.hash = 't=80'")
        self.wait_for_text("#tip", "GW-1, gateway: lost")

    def test_the_links_lead_from_the_worst_device_to_its_channels_and_follow_the_moment(self) -> None:
        self.browser.get_log("browser")
        record = self.record_of("surveyed", self.plant_of("surveyed plant", ISLAND_PLANT),
                                SCENARIO.replace("PT-1040", "C"))
        self.browser.get(self.view(record) + "#t=75&flow=PV-1.OUT")
        self.wait_for_text("#flow-note", "way up: PV-1 → GW-1; down: GW-1 → PV-1")
        self.browser.find_element(By.ID, "links-tab").click()
        self.wait_for_text("#links .entry", "B → A")
        self.assertRegex(self.texts("#links .entry")[0], r"(?s)^C\b.*marked: device silent")

        self.browser.find_element(By.CSS_SELECTOR, "#links .entry").send_keys(Keys.ENTER)
        self.wait_for_text("#links .channels", "26")
        self.assertIn("Show all", self.texts("#links :focus")[0])
        self.assertNotIn("good", self.texts("#links .entry b"))
        self.browser.find_element(By.ID, "time").send_keys(Keys.LEFT * 10)
        self.wait_for_text("#links .entry b", "good")
        self.assertRegex(self.texts("#links .entry")[1], r"B, parent\s+good\s+-\d+ dBm, loss \d+%, measured \d+ s ago")
        self.assertEqual(self.browser.get_log("browser"), [])

        (record / "nodes.csv").unlink()
        (record / "neighbours.csv").unlink()
        self.browser.get(self.view(record) + "#t=69&flow=C.PV")
        self.wait_for_text("#flow-note", "way up: C → B → A → GW-2")
        self.browser.find_element(By.ID, "links-tab").click()
        self.wait_for_text("#links", "No survey")

    def test_the_table_is_whole_at_any_width(self) -> None:
        self.addCleanup(self.browser.set_window_size, 1400, 1000)
        self.browser.get(self.view(PILOT, self.folder / "record"))
        self.wait_for_text("#flow-count", "69")
        for width in (1920, 1400, 1366, 1280, 1216, 1201, 1180, 1024, 820):
            self.browser.set_window_size(width, 768)
            self.wait_for(lambda: self.browser.execute_script("return outerWidth") == width)
            beyond = self.browser.execute_script(
                "const right = (selector) => document.querySelector(selector).getBoundingClientRect().right;"
                "const edge = document.documentElement.clientWidth;"
                "return [right('.head > :last-child') - right('#table-panel'), right('#flow-panel') - edge,"
                "        right('#rows .row > :last-child') - right('#rows')]")
            self.assertLessEqual(max(beyond), 0, width)

    def test_known_issue_a_reason_leaves_the_whole_chart_in_view_on_a_small_screen(self) -> None:
        self.addCleanup(self.browser.set_window_size, 1400, 1000)
        self.browser.set_window_size(1366, 768)
        self.browser.get(self.view(PILOT, self.folder / "record") + "#flow=PT-1040.PV&t=80")
        self.wait_for(lambda: self.browser.execute_script("return outerWidth") == 1366)
        self.wait_for_text("#flow-note", "degraded")
        hidden = self.browser.execute_script(
            "const bottom = (id) => document.getElementById(id).getBoundingClientRect().bottom;"
            "return bottom('flow-chart') - bottom('flow-panel')")
        expect_known_issue(hidden, right=below(1), at_worst=below(55))

    def test_a_link_pasted_into_an_open_tab_is_followed(self) -> None:
        self.browser.get(self.view(PILOT, self.folder / "record") + "#t=75")
        self.wait_for_text("#clock", "At 75 s")
        self.browser.execute_script("location.hash = 'flow=PV-1003.OUT&t=62'")
        self.wait_for_text("#clock", "At 62 s")
        self.wait_for_text("#flow-name", "PV-1003.OUT")

    def test_known_issue_a_link_finds_its_flow_in_any_case(self) -> None:
        self.browser.get(self.view(PILOT, self.folder / "record") + "#flow=pv-1003.out&t=62")
        self.wait_for(lambda: "pv-1003.out" in self.texts("#flow-name")[0].lower())
        expect_known_issue(self.texts("#flow-name")[0], right=equal_to("PV-1003.OUT"),
                           at_worst=equal_to("The plant has no flow pv-1003.out"))

    def test_a_link_to_no_flow_or_to_no_time_says_nothing_false(self) -> None:
        self.browser.get(self.view(PILOT, self.folder / "record") + "#flow=PT-1070&t=1e30")
        self.wait_for_text("#clock", "At 83 s")
        self.assertEqual(self.texts("#flow-name"), ["The plant has no flow PT-1070"])
        self.assertFalse(self.browser.find_element(By.ID, "trouble").is_displayed())

    def test_an_event_from_before_a_zoomed_part_is_gone_to(self) -> None:
        plant = self.plant_of("plant of a long loss", LONG_PLANT)
        scenario = LONG_SCENARIO.replace("28800", "1100").replace("28790", "1090").replace("10000", "500")
        url = self.view(plant, self.record_of("long loss", plant, scenario.replace("for_s = 30", "for_s = 400")))
        self.browser.get(url + "zoom/880/")
        self.wait_for_text(".alarm", "Gateway lost: GW-1")
        self.browser.find_element(By.ID, "events-tab").click()
        self.browser.find_element(By.XPATH, "//*[@id='events']/button[b='Gateway GW-1: lost']").click()
        self.wait_for_text("#clock", "At 50")

    def test_a_search_with_no_match_shows_no_flow(self) -> None:
        self.browser.get(self.view(PILOT, self.folder / "record"))
        self.wait_for_text("#flow-name", "<")
        self.browser.find_element(By.ID, "search").send_keys("nothing of the kind")
        self.wait_for_text("#flow-name", "No flow matches")
        self.assertEqual(self.texts("#flow-note"), [""])
        self.assertFalse(self.browser.find_element(By.ID, "flow-chart").is_displayed())
        self.browser.find_element(By.ID, "clear").click()
        self.wait_for_text("#flow-name", "<")

    def test_the_map_answers_to_keys_and_to_two_fingers(self) -> None:
        self.browser.get(self.view(PILOT, self.folder / "record"))
        self.wait_for_text("#flow-count", "69")
        # The last thing that the map writes is its scale.
        self.browser.execute_script(
            "const pen = document.getElementById('map').getContext('2d');"
            "pen.fillText = (text) => { window.scale = parseFloat(text); }")

        def scale_m() -> float:
            return float(self.browser.execute_script("return window.scale"))

        for _ in range(10):
            if self.browser.switch_to.active_element.get_attribute("id") != "map":
                ActionChains(self.browser).send_keys(Keys.TAB).perform()
        ActionChains(self.browser).send_keys(Keys.ARROW_RIGHT).perform()
        first, whole = self.texts("#tip")[0], scale_m()
        ActionChains(self.browser).send_keys(Keys.ARROW_LEFT, Keys.ENTER, "++++").perform()
        second = self.texts("#tip")[0]
        self.assertNotEqual(second, first)
        self.wait_for_text("#flow-count", f"at or through {second.partition(',')[0]}")
        self.assertLess(scale_m(), whole)
        ActionChains(self.browser).send_keys("0").perform()
        self.assertEqual(scale_m(), whole)

        for kind, apart in (("touchStart", 20), ("touchMove", 60), ("touchMove", 150), ("touchEnd", None)):
            fingers = [{"x": 400 + side * apart, "y": 300, "id": side + 1} for side in (-1, 1)] if apart else []
            self.browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": kind, "touchPoints": fingers})
        self.wait_for(lambda: scale_m() < whole)

    def test_the_table_makes_only_the_rows_in_view_and_can_be_searched(self) -> None:
        self.browser.get(self.view(PILOT, self.folder / "record"))
        self.wait_for_text("#flow-count", "69")
        top = self.texts("#rows .row")
        self.assertLess(len(top), 20)
        self.browser.execute_script("document.getElementById('scroller').scrollTop = 1e6")
        self.wait_for(lambda: not set(top) & set(self.texts("#rows .row")))
        self.browser.find_element(By.ID, "search").send_keys("pv-1003")
        self.wait_for_text("#flow-name", "PV-1003.OUT <60 ms, 0.99>")
        self.assertEqual(len(self.texts("#rows .row")), 1)

    def test_users_text_stays_text(self) -> None:
        record = shutil.copytree(self.folder / "record", self.folder / "odd record")
        terms = json.loads((record / "terms.json").read_text())
        (record / "terms.json").write_text(json.dumps(terms | {"plant": MARKUP}))
        with open(record / "status.csv", "a", newline="", encoding="utf-8") as file:
            csv.writer(file).writerow(["PT-1040.PV", 82_500_000, "refused", MARKUP, MARKUP, ""])
        self.browser.get(self.view(record) + "#t=83&flow=PT-1040.PV")
        for selector in ("h1", ".alarm b", ".alarm span", "#flow-note"):
            self.wait_for_text(selector, MARKUP)
        self.assertEqual(self.texts("img"), [])

    def test_it_is_served_on_loopback_for_reading_under_its_own_name(self) -> None:
        address = urlsplit(self.view(PILOT, self.folder / "record"))
        self.assertEqual(address.hostname, "127.0.0.1")
        for method, path, host, status in (("GET", "/plant.json", "localhost:1", 200),
                                           ("GET", "/flow/69.json", "localhost", 404),
                                           ("GET", "/moment/999999.json", address.netloc, 200),
                                           ("GET", "/plant.json", "other.invalid", 403),
                                           ("POST", "/", "localhost", 403)):
            connection = http.client.HTTPConnection(address.netloc)
            self.addCleanup(connection.close)
            connection.request(method, path, headers={"Host": host})
            self.assertEqual(connection.getresponse().status, status, (method, path, host))
        second = self.start("view", PILOT, self.folder / "record", "--port", str(address.port))
        self.assertEqual(second.wait(PATIENCE_S), 2)

    def test_a_body_is_never_served_as_a_request(self) -> None:
        address = urlsplit(self.view(PILOT, self.folder / "record"))
        # httplib drops what it has read ahead, so the body follows the answer.
        body = b"GET /plant.json HTTP/1.1\r\nHost: localhost\r\n\r\n"
        for method, host in ("POST", "other.invalid"), ("GET", "other.invalid"), ("GET", "localhost"), ("ODD", "a"):
            client = self.enterContext(socket.create_connection(("127.0.0.1", address.port or 0), PATIENCE_S))
            client.sendall(f"{method} / HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n\r\n".encode())
            answers = client.recv(1)
            with contextlib.suppress(ConnectionError):
                client.sendall(body)
                while more := client.recv(1 << 16):
                    answers += more
            self.assertEqual(answers.count(b"HTTP/1.1 "), 1, (method, host))

    def test_the_page_and_the_metrics_show_the_plans_headroom_while_the_plant_runs(self) -> None:
        plant, state = shutil.copytree(PILOT, self.folder / "planned"), self.folder / "planned state"
        plan = subprocess.run([PUNCTUAL, "plan", plant, "--save", "--json", "--jobs", "2"], capture_output=True,
                              check=True)
        room = json.loads(plan.stdout)["headroom"]
        planned = {gateway["gateway"]: gateway for gateway in room["gateways"]}
        port = free_ports(len(planned))
        self.start("run", plant, "--state", state, "--metrics", str(port))
        self.browser.get(self.live_view(plant, state))
        self.wait_for_text("#subtitle", "Live")
        self.browser.find_element(By.ID, "loads-tab").click()
        self.wait_for_text("#loads", f"{room['largest_alarm']['sensors']} sensors")

        def shown(kind: str) -> list[tuple[str, int, int, int]]:
            pattern = rf"{kind} (\S+)\s*room for (-?\d+)\D*(\d+) messages/s, of (\d+) in"
            return [(name, int(headroom), int(load), int(carried))
                    for name, headroom, load, carried in re.findall(pattern, "|".join(self.texts("#loads .entry")))]

        self.wait_for(lambda: self.texts("#route-note") == [""])
        # No controller runs, so there are no commands.
        sensors = sum(1000 / float(flow["period_ms"]) for flow in csv.DictReader(
            (plant / "flows.csv").read_text().splitlines()) if flow["direction"] == "up")
        self.wait_for(lambda: abs(sum(row[2] for row in shown("Gateway")) / sensors - 1) < 0.05)
        for kind, limits in (("Gateway", {each["carried"] for each in planned.values()}),
                             ("Relay", {room["relay_carried"]})):
            rows = shown(kind)
            self.assertEqual({row[3] for row in rows}, limits)
            self.assertEqual([row[1] for row in rows], sorted(carried - load for _, _, load, carried in rows))
        rooms = [row[1] for row in shown("(?:Gateway|Relay)")]
        self.assertEqual(rooms, sorted(rooms))

        def metric() -> float:
            with urlopen(f"http://127.0.0.1:{port}/metrics") as answer:
                [value] = re.findall(r'headroom_per_second{gateway="GW-1"} (\S+)', answer.read().decode())
            return float(value)

        self.wait_for(lambda: any(name == "GW-1" and abs(metric() - room) < 3 for name, room, *_ in shown("Gateway")))

    def test_a_relays_load_has_what_a_repeater_passes_on_and_a_removed_flow_stays_as_closed(self) -> None:
        plant, state = self.folder / "line", self.folder / "line state"
        plant.mkdir()
        (plant / "plant.toml").write_text(STEP_BY_STEP)
        (plant / "devices.csv").write_text(
            "device,role,x_m,y_m\nGW-1,gateway,0,0\nGW-2,gateway,0,1\nGW-3,gateway,0,-1\n"
            "A,sensor,6,0\nB,sensor,12,0\nRP,repeater,18,0\nC,sensor,24,0\n")
        flows = ["flow,device,direction,period_ms,min_period_ms,deadline_ms,q",
                 *(f"{name}.PV,{name},up,250,50,2000,0.9" for name in "ABC")]
        (plant / "flows.csv").write_text("\n".join(flows))
        subprocess.run([PUNCTUAL, "plan", plant, "--save", "--jobs", "2"], capture_output=True, check=True)
        self.start("run", plant, "--state", state)
        self.browser.get(self.live_view(plant, state))
        self.wait_for_text("#subtitle", "Live")
        self.browser.find_element(By.ID, "loads-tab").click()

        def has_its_true_room() -> bool:
            found = re.search(r"Relay A\s*room for (\d+)\D*12 messages/s, of (\d+) in", self.texts("#loads")[0])
            return found is not None and int(found[1]) == int(found[2]) - 12

        self.wait_for(has_its_true_room)
        self.assertNotIn("may be missing", self.texts("#loads")[0])
        self.browser.find_element(By.ID, "links-tab").click()
        self.wait_for_text("#links .entry", "has only one way, through RP")

        (plant / "flows.csv").write_text("\n".join(flows[:-1]))
        subprocess.run([PUNCTUAL, "apply", plant, "--state", state], capture_output=True, check=True)
        self.wait_for(lambda: any(row.split()[:2] == ["C.PV", "closed"] for row in self.texts("#rows .row")))

    def test_known_issue_a_limited_credential_shows_a_relays_whole_load(self) -> None:
        """A passes on 20 readings a second for B, and sends one of its own."""
        plant, state = self.folder / "limited", self.folder / "limited state"
        plant.mkdir()
        (plant / "plant.toml").write_text(STEP_BY_STEP)
        (plant / "devices.csv").write_text(
            "device,role,x_m,y_m\nGW-1,gateway,0,0\nGW-2,gateway,0,1\nA,sensor,6,0\nB,sensor,12,0\n")
        (plant / "flows.csv").write_text(
            "flow,device,direction,period_ms,deadline_ms,q\nA.PV,A,up,1000,2000,0.9\nB.PV,B,up,50,2000,0.9\n")
        self.start("run", plant, "--state", state)

        def most_load(url: str) -> float:
            with urlopen(url + "moment/newest.json") as answer:
                relay = json.load(answer)["devices"][2]
            return float(relay["load"] + relay["untraced"])

        whole = self.live_view(plant, state)
        self.wait_for(lambda: most_load(whole) > 10)
        access = subprocess.check_output([PUNCTUAL, "credential", "guest", "--only", "A.PV", "--state", state],
                                         text=True).strip()
        limited = self.view(plant, "--access", access)
        shown = WebDriverWait(self.browser, PATIENCE_S).until(lambda _: most_load(limited))
        expect_known_issue(shown, right=above(10), at_worst=above(0))

    def test_a_live_plant_and_then_a_server_that_has_gone(self) -> None:
        state = self.folder / "state"
        self.start("run", PILOT, "--state", state)
        self.browser.get(self.live_view(PILOT, state))
        self.wait_for_text("#subtitle", "Live")
        self.wait_for(lambda: any(count != "0" for count in self.texts("#states .admitted b")))
        self.browser.find_element(By.ID, "search").send_keys(".PV")
        self.wait_for_text("#rows .figure", " ms")

        # The page refreshes once a second, so at least once during this click.
        button = self.browser.find_element(By.CSS_SELECTOR, "#states .closed")
        ActionChains(self.browser, 0).click_and_hold(button).pause(2.5).release().perform()
        self.wait_for_text("#flow-count", "closed")

        self.browser.find_element(By.ID, "time").send_keys(Keys.ARROW_LEFT * 2)
        self.wait_for(lambda: self.texts("#clock")[0].startswith("At "))
        time.sleep(1.5)
        clock, link = self.texts("#clock")[0], self.browser.current_url
        self.browser.get("about:blank")
        self.browser.get(link)
        self.wait_for_text("#clock", clock)

        self.server.terminate()
        self.wait_for(lambda: self.browser.find_element(By.ID, "trouble").is_displayed())

    def test_an_open_page_follows_a_server_that_was_restarted_between_two_looks(self) -> None:
        state = self.folder / "restarted state"
        self.start("run", PILOT, "--state", state)
        url = self.live_view(PILOT, state)
        self.browser.get(url)
        self.wait_for_text("#clock", "Now")
        # Its requests are held until the new server is up, so that none fails.
        self.browser.execute_script("const ask = fetch; const up = new Promise((go) => { window.go = go; });"
                                    "window.fetch = (path) => { window.held = true; return up.then(() => ask(path)); }")
        self.wait_for(lambda: self.browser.execute_script("return window.held"))
        self.server.terminate()
        self.server.wait()
        again = self.start("view", PILOT, "--state", state, "--port", str(urlsplit(url).port))
        assert again.stdout
        again.stdout.readline()
        self.browser.execute_script("go()")
        self.wait_for(lambda: not self.browser.execute_script("return window.held"))
