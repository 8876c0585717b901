"""What a caller of `punctual opcua` may do goes by the certificate that it has proved, and its credential now."""
import json
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from live_plant import eventually
from opcua_client import PYTHON
from test_opcua import FLOWS, SENT, ServerTest, is_shut_out

UNKNOWN = "BadNodeIdUnknown"


class Rights(ServerTest):
    def test_a_caller_without_a_key_gets_neither_a_writers_rights_nor_anothers_subscription(self) -> None:
        self.run_plant()
        self.serve("--open-reads")
        folder = Path(shutil.copytree(self.punctual("credential", "dcs", "--command").strip(),
                                      self.folder / "trusted/dcs"))
        public = folder / "dcs.pem"
        self.call("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=dcs", "-out", public,
                  "-keyout", "key.pem")
        said = self.call(PYTHON, Path(__file__).with_name("impostor.py"), f"opc.tcp://127.0.0.1:{self.port}", public,
                         "key.pem")
        self.assertEqual(json.loads(said.splitlines()[-1]), {
            "write by a certificate": "BadUserAccessDenied", "write by a token": "BadUserAccessDenied",
            "transfer": "BadSubscriptionIdInvalid", "republish": "BadSubscriptionIdInvalid",
            "delete": "BadSubscriptionIdInvalid"})

    def test_a_caller_that_was_revoked_while_it_was_away_gets_no_session(self) -> None:
        self.run_plant()
        server = self.serve()
        client = self.caller("ann", "--until", "1d")
        self.finish(server, interrupt=True)
        self.punctual("credential", "ann", "--revoke")
        self.serve()
        self.assertRaisesRegex(ConnectionError, "BadCertificateUntrusted", client.connect, self.port)

    def test_a_caller_that_no_gateway_accepts_any_more_is_shut_out(self) -> None:
        self.run_plant()
        self.serve()
        client = self.caller("ann", "--until", "1d")
        self.punctual("renew", "authority", "--stolen")
        eventually(lambda: is_shut_out(client))

    def test_a_writer_has_the_rights_of_the_credential_that_is_in_its_folder_now(self) -> None:
        self.run_plant()
        self.serve()
        client = self.caller("dcs", "--command")

        def writes() -> str:
            return str(client("write", values=[["PV-1.OUT", "Float", 1]])[0])

        eventually(lambda: writes() == SENT)
        for name, rights, code in ("reader", (), "BadUserAccessDenied"), ("writer", ("--command",), SENT):
            shutil.copytree(self.punctual("credential", name, *rights).strip(), self.folder / "trusted/dcs",
                            dirs_exist_ok=True)
            eventually(lambda: writes() == code)

    def test_a_writer_keeps_its_valve_through_a_renewal(self) -> None:
        self.run_plant()
        server = self.serve()
        client = self.caller("dcs", "--command")
        renewed = self.scratch / "state/clients/dcs/credential.pem"
        own = self.folder / "trusted/dcs/credential.pem"

        def writes_until(done: Callable[[], bool]) -> None:
            eventually(lambda: SENT in client("write", values=[["PV-1.OUT", "Float", 1]]) and done())

        writes_until(lambda: True)
        self.punctual("renew", "certificates")
        writes_until(lambda: renewed.read_bytes() != own.read_bytes())
        since = len(self.attempt("history", "--kind", "audit"))
        Path(shutil.copy(renewed, own.with_suffix(".new"))).replace(own)
        # The server reads its folder once a second.
        until = time.monotonic() + 3
        writes_until(lambda: time.monotonic() > until)
        self.finish(server, interrupt=True)
        self.assertNotIn("charge", [row["event"] for row in self.attempt("history", "--kind", "audit")[since:]])

    def test_a_drills_folder_or_another_plants_lets_nobody_in(self) -> None:
        self.run_plant()
        self.serve()
        client = self.caller("dcs", "--command")
        (self.folder / "trusted/dcs/drill").touch()
        eventually(lambda: is_shut_out(client))
        other = self.scratch / "other"
        self.start("run", self.plant, "--state", other)
        eventually(lambda: self.readings("--state", other))
        stranger = self.stranger("ann")
        made = self.punctual("credential", "--state", other, "ann", "--command").strip()
        stranger.give_certificate(Path(shutil.copytree(made, self.folder / "trusted/ann")))
        self.assertRaisesRegex(ConnectionError, "BadCertificateUntrusted", stranger.connect, self.port)

    def test_a_caller_with_a_scope_sees_only_the_flows_that_are_in_it_now(self) -> None:
        self.run_plant()
        self.serve()
        client = self.caller("ann", "--only", "PIC-1")
        self.await_status(client, "PT-1.PV", "Good")
        self.assertEqual(client("browse", node="#"), ["PIC-1"])
        for node in "PT-2.PV", "PT-2.PV/empty", "PT-3.PV#State":
            self.assertEqual(client("read", node=node)["status"], UNKNOWN)
        past = client("history", node="PT-3.PV", start=1e9, end=4e9, count=0, bounds=False)
        self.assertEqual(past, {"rows": [], "statuses": [UNKNOWN]})

        client("subscribe", nodes=["PT-1.PV", "PT-3.PV"], queue=100, deadband=0)
        (self.plant / "flows.csv").write_text(FLOWS.replace("PIC-1,0,10,", "PIC-2,0,10,"))
        self.punctual("apply", self.plant)
        self.await_status(client, "PT-1.PV", UNKNOWN)
        changes: list[tuple[str, str]] = []
        while ("PT-1.PV", UNKNOWN) not in changes:
            changes += eventually(lambda: [(each["node"], each["status"]) for each in client("changes")])
        self.assertEqual([status for node, status in changes if node == "PT-3.PV"], [UNKNOWN])
