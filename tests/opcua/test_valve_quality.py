"""How a valve's value ages in OPC UA."""
from live_plant import eventually
from test_opcua import FLOWS, SENT, ServerTest


class ValveQuality(ServerTest):
    def test_a_value_grows_old_when_writes_stop_however_long_the_watchdog_is(self) -> None:
        flows = FLOWS.replace("fail_safe_value\n", "fail_safe_value,watchdog_ms\n").replace(",,,0\n", ",,,0,3600000\n")
        (self.plant / "flows.csv").write_text(flows)
        self.run_plant()
        self.serve()
        dcs = self.caller("dcs", "--command")
        eventually(lambda: SENT in dcs("write", values=[["PV-1.OUT", "Float", 42]])
                   and dcs("read", node="PV-1.OUT")["status"] == "Good")
        self.await_status(dcs, "PV-1.OUT", "BadNoCommunication")
