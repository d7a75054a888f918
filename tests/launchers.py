"""Runs operators inside the test's process, with the production executor."""

from ridethrough.operators import execution
from ridethrough.worker.dataflow.core import Dataflow
from ridethrough.worker.operator_host.host import OperatorHost


class InlineProcess:
    def __init__(self, launcher, definition, on_reply):
        self.definition, self.memory_bytes = definition, 1 << 20
        self._launcher, self._on_reply = launcher, on_reply
        try:
            self.executor = execution.Executor(
                execution.load_kind(definition.kind), execution.build_context(definition)
            )
        except (LookupError, ValueError) as error:
            self._send_reply(0, execution.describe_exception("loading", error))
            return
        seconds = definition.parameters.get("load_seconds", 0.0)
        self._send_reply(seconds, execution.Reply(is_stateful=self.executor.is_stateful, load_seconds=seconds))

    def send_request(self, request):
        reply = self.executor.handle_request(request)
        self._launcher.evaluation_count += request.evaluates_window
        reply.commit_seconds = reply.encoding_seconds = 5e-4  # real durations would make a run irreproducible
        reply.evaluation_seconds = self.definition.parameters.get("evaluation_seconds", 0.0) * request.evaluates_window
        self._send_reply(reply.evaluation_seconds, reply)

    def cancel_request(self):
        return False

    def stop(self):
        self._launcher.processes.remove(self)

    def crash(self):
        self._on_reply(execution.Reply("the process was killed by signal 11", is_fatal=True))

    def read_wait_seconds(self):
        return 0.0

    def read_memory_bytes(self):
        return self.memory_bytes

    def _send_reply(self, delay, reply):
        self._launcher.call_later(delay, lambda: self in self._launcher.processes and self._on_reply(reply))


class InlineLauncher:
    """The parameters `load_seconds` and `evaluation_seconds` delay an operator's replies through `call_later`."""

    def __init__(self, call_later=lambda delay, function: None):
        self.call_later = call_later
        self.processes, self.evaluation_count = [], 0

    def set_kinds(self, kinds):
        assert all(process.definition.versioned_kind in kinds for process in self.processes)

    def start_process(self, definition, on_reply):
        self.processes.append(InlineProcess(self, definition, on_reply))
        return self.processes[-1]


def create_dataflow(incarnation, network):
    """Return a data plane whose operators never finish loading."""
    return Dataflow(incarnation, network, OperatorHost(incarnation, network, InlineLauncher()))
