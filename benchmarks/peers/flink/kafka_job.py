"""Builds and runs the jobs of kafka/KafkaJobs.java. Needs Maven in addition to what `install_flink` needs."""

import contextlib
import os
import subprocess
import threading
from pathlib import Path

from ridethrough.process.children import wrap_command

from .installation import TOOLS_DIRECTORY, install_flink

SOURCE_DIRECTORY = Path(__file__).with_name("kafka")


def build_command() -> list[str]:
    """Compile the jobs, and return the command that runs one."""
    installation, directory = install_flink(), TOOLS_DIRECTORY / "kafka-jobs"
    options = [f"-Dmaven.repo.local={TOOLS_DIRECTORY.with_name('maven')}", f"-DoutputDirectory={directory}"]
    maven = ["mvn", "--quiet", "--batch-mode", "--file", SOURCE_DIRECTORY / "pom.xml"]
    subprocess.run([*maven, *options, "dependency:copy-dependencies"], check=True)
    connector_base = map(str, TOOLS_DIRECTORY.glob("*/lib/flink-connector-files*.jar"))
    class_path = os.pathsep.join([installation.class_path, *connector_base, f"{directory}/*", str(directory)])
    source = SOURCE_DIRECTORY / "KafkaJobs.java"
    subprocess.run(["javac", "-proc:none", "-cp", class_path, "-d", directory, source], check=True)
    options = [*installation.java_options, "--add-opens=java.base/java.nio=ALL-UNNAMED", "-Xmx4g"]
    return ["java", *options, "-cp", class_path, "KafkaJobs"]


class KafkaJob(contextlib.ExitStack):
    """One JVM, whose compiled code outlasts each run of its job."""

    def __init__(self, command: list[str]) -> None:
        super().__init__()
        self.results: dict[int, tuple[int, float]] = {}  # the count and sum, by window
        self.process = subprocess.Popen(wrap_command(command), stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.callback(self.process.wait)
        self.callback(self.process.kill)
        threading.Thread(target=self._read_results, daemon=True).start()

    def toggle_job(self) -> None:
        """Start the job at the end of the topic, or stop it."""
        self.process.stdin.write(b"\n")

    def _read_results(self) -> None:
        for line in self.process.stdout:
            if line.startswith(b"RESULT"):
                _, window, count, value_sum = line.split()
                self.results[int(window)] = int(count), float(value_sum)
