"""Real Kafka brokers on loopback. scripts/test obtains their jars."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import confluent_kafka
from confluent_kafka.admin import AdminClient, NewTopic

from ridethrough.deployment.credentials import Authority, create_authority, sign_certificate
from ridethrough.process.children import wrap_command
from ridethrough.testbed.hosting.ports import PortAllocator

JAR_DIRECTORY = Path(__file__).parents[4] / ".tools" / "kafka"
TIMEOUT_S = 90
CLUSTER_ID = "cmlkZXRocm91Z2gtdGVzdA"
LOG_TAIL_LENGTH = 10_000  # characters
LOGIN_MODULE, PASSWORD = "org.apache.kafka.common.security.plain.PlainLoginModule", "test-password"


def find_missing_requirement():
    if shutil.which("java") is None:
        return "a Kafka broker needs Java 17 on PATH"
    if not (os.environ.get("KAFKA_CLASSPATH") or JAR_DIRECTORY.is_dir()):
        return "no Kafka jars; run scripts/test with Maven on PATH, or set KAFKA_CLASSPATH"
    return None


class KafkaCluster(contextlib.ExitStack):
    """Broker 0 is also the only controller. It alone has `secure_address`, for SASL over TLS."""

    def __init__(self, broker_count=1):
        super().__init__()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="kafka-")))
        allocator = self.enter_context(contextlib.closing(PortAllocator(None)))
        self._controller, *self.addresses = (f"127.0.0.1:{allocator.allocate_port()}" for _ in range(broker_count + 1))
        self.secure_address = f"127.0.0.1:{allocator.allocate_port()}"
        self.authority = create_authority(Authority.CLUSTER)
        self.properties = {"bootstrap.servers": self.addresses[0], "log_level": 0, "reconnect.backoff.max.ms": 300}
        self.processes = {}

    def __enter__(self):
        with contextlib.ExitStack() as cleanup:
            cleanup.push(self)
            formatters = [
                self._start_java(index, "kafka.tools.StorageTool", "format", "-t", CLUSTER_ID, "-c", path)
                for index, path in enumerate(map(self._write_properties, range(len(self.addresses))))
            ]
            for index, formatter in enumerate(formatters):
                assert formatter.wait() == 0, self.describe_brokers()
                self.start_broker(index)
            self.admin = AdminClient(self.properties)
            try:
                for address in self.addresses:
                    AdminClient(self.properties | {"bootstrap.servers": address}).list_topics(timeout=TIMEOUT_S)
            except confluent_kafka.KafkaException as error:
                raise AssertionError(self.describe_brokers()) from error
            cleanup.pop_all()
        self.callback(delattr, self, "admin")
        return self

    def start_broker(self, index):
        self.processes[index] = self._start_java(index, "kafka.Kafka", self.directory / f"{index}.properties")

    def describe_brokers(self):
        """Return each broker's exit status, which is None while it runs, and the end of its log."""
        statuses = {index: process.poll() for index, process in self.processes.items()}
        logs = (
            f"{path}:\n{path.read_text(errors='replace')[-LOG_TAIL_LENGTH:]}"
            for path in sorted(self.directory.glob("*.log"))
        )
        return "\n".join([f"broker exit statuses: {statuses}", *logs])

    def create_topic(self, topic, replicas=((0,),), config=None):
        """`replicas` has the brokers of each partition."""
        assert all(process.poll() is None for process in self.processes.values()), "a broker has exited"
        request = NewTopic(topic, len(replicas), replica_assignment=list(map(list, replicas)), config=config or {})
        self.admin.create_topics([request])[topic].result(TIMEOUT_S)

    def create_producer(self, **properties):
        return confluent_kafka.Producer(self.properties | {"linger.ms": 0} | properties)

    def read_messages(self, topic):
        """Return the messages of partition 0."""
        properties, messages = self.properties | {"group.id": "test", "enable.partition.eof": True}, []
        with contextlib.closing(confluent_kafka.Consumer(properties | {"fetch.wait.max.ms": 10})) as consumer:
            consumer.assign([confluent_kafka.TopicPartition(topic, 0, confluent_kafka.OFFSET_BEGINNING)])
            while not (message := consumer.poll(TIMEOUT_S)).error():
                messages.append(message)
        return messages

    def _write_properties(self, index):
        key_pair = sign_certificate(self.authority, "broker", ["127.0.0.1"])
        properties = {
            "node.id": index,
            "process.roles": "broker" if index else "broker,controller",
            "listeners": f"PLAINTEXT://{self.addresses[index]}"
            + ("" if index else f",CONTROLLER://{self._controller},SASL_SSL://{self.secure_address}"),
            "listener.security.protocol.map": "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL",
            "sasl.enabled.mechanisms": "PLAIN",
            "listener.name.sasl_ssl.plain.sasl.jaas.config": f'{LOGIN_MODULE} required user_gateway="{PASSWORD}";',
            "ssl.keystore.type": "PEM",
            "ssl.keystore.key": key_pair.key.replace("\n", " "),
            "ssl.keystore.certificate.chain": key_pair.certificate.replace("\n", " "),
            "controller.listener.names": "CONTROLLER",
            "controller.quorum.voters": f"0@{self._controller}",
            "log.dirs": self.directory / str(index),
            "auto.create.topics.enable": "false",
            "authorizer.class.name": "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "allow.everyone.if.no.acl.found": "true",
            "broker.heartbeat.interval.ms": 500,
            "broker.session.timeout.ms": 4000,
            "log.cleaner.dedupe.buffer.size": 2**21,
            "log.initial.task.delay.ms": 5000,
            "log.retention.check.interval.ms": 5000,
            "log.segment.delete.delay.ms": 1000,
            "offsets.topic.num.partitions": 1,
            "offsets.topic.replication.factor": 1,
            "transaction.state.log.num.partitions": 1,
            "transaction.state.log.replication.factor": 1,
            "transaction.state.log.min.isr": 1,
        }
        path = self.directory / f"{index}.properties"
        path.write_text("".join(f"{key}={value}\n" for key, value in properties.items()))
        return path

    def _start_java(self, index, *arguments):
        class_path = os.environ.get("KAFKA_CLASSPATH") or f"{JAR_DIRECTORY}/*"
        command = ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", class_path]
        # A JVM otherwise maps a file in /tmp that is named by its process id, which another PID namespace can reuse.
        command += ["-XX:-UsePerfData", "-Dorg.slf4j.simpleLogger.showDateTime=true", *map(str, arguments)]
        with (self.directory / f"{index}.log").open("a") as log:
            # If a process group with a paused member becomes orphaned, the kernel sends it SIGHUP.
            process = subprocess.Popen(wrap_command(command), stdout=log, stderr=log, start_new_session=True)
        self.enter_context(process)
        self.callback(process.kill)
        return process
