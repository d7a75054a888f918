"""Installs Flink from PyPI into .tools/flink and compiles the job."""

import fcntl
import hashlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

FLINK_VERSION = "2.3.0"
TOOLS_DIRECTORY = Path(__file__).resolve().parents[3] / ".tools" / "flink"
REQUIRED_PROGRAMS = {"java": "a JDK 17", "javac": "a JDK 17", "jar": "a JDK 17", "setpriv": "util-linux"}


@dataclass(frozen=True)
class Installation:
    # Includes the job's jar, like a jar in Flink's lib/, so compiled code outlives a job submission.
    class_path: str
    java_options: tuple[str, ...]
    # The class-data sharing archive. It is absent until create_class_archive has run.
    class_archive_path: Path


def install_flink() -> Installation:
    """Download Flink and build the job's jar, unless they are present. Safe to call concurrently."""
    for program, provider in REQUIRED_PROGRAMS.items():
        if shutil.which(program) is None:
            raise RuntimeError(f"{program!r} is not on PATH; install {provider}")
    TOOLS_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open(TOOLS_DIRECTORY / "install.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        flink_home = TOOLS_DIRECTORY / FLINK_VERSION
        if not flink_home.exists():
            download_flink(flink_home)
        libraries = sorted([*flink_home.glob("lib/flink-dist*.jar"), *flink_home.glob("lib/log4j*.jar")])
        library_path = os.pathsep.join(map(str, libraries))
        jar_path = build_jar(library_path)
    (stock_options,) = re.findall(r"^\s+all: (.*)$", (flink_home / "conf/config.yaml").read_text(), re.MULTILINE)
    class_path = f"{library_path}{os.pathsep}{jar_path}"
    return Installation(class_path, tuple(stock_options.split()), jar_path.with_suffix(".jsa"))


def download_flink(flink_home: Path) -> None:
    installer = [sys.executable, "-m", "pip", "install"]
    if shutil.which("uv"):
        installer = ["uv", "pip", "install", "--python", sys.executable]
    packages = [f"apache-flink=={FLINK_VERSION}", f"apache-flink-libraries=={FLINK_VERSION}"]
    with tempfile.TemporaryDirectory(dir=TOOLS_DIRECTORY) as target:
        subprocess.run([*installer, "--no-deps", "--target", target, *packages], check=True, stdout=subprocess.DEVNULL)
        Path(target, "pyflink").rename(flink_home)


def build_jar(library_path: str) -> Path:
    source_paths = sorted(Path(__file__).with_name("java").glob("*.java"))
    digest = hashlib.sha256(library_path.encode() + b"".join(path.read_bytes() for path in source_paths)).hexdigest()
    jar_path = TOOLS_DIRECTORY / f"rollup-{digest[:12]}.jar"
    if not jar_path.exists():
        with tempfile.TemporaryDirectory(dir=TOOLS_DIRECTORY) as build_directory:
            classes, temporary_jar = Path(build_directory, "classes"), Path(build_directory, "job.jar")
            subprocess.run(["javac", "-proc:none", "-cp", library_path, "-d", classes, *source_paths], check=True)
            subprocess.run(["jar", "cf", temporary_jar, "-C", classes, "."], check=True)
            temporary_jar.rename(jar_path)
    return jar_path


def create_class_archive(installation: Installation, class_list_paths: list[Path]) -> None:
    """Build one class-data sharing archive from the -XX:DumpLoadedClassList files of several JVMs."""
    # The last line of a killed JVM's list can be truncated, and class ids are local to one list.
    entries = [line.partition(" id: ")[0] for path in class_list_paths for line in path.read_text().splitlines()[:-1]]
    with tempfile.TemporaryDirectory(dir=TOOLS_DIRECTORY) as build_directory:
        list_path, archive_path = Path(build_directory, "classes.lst"), Path(build_directory, "classes.jsa")
        list_path.write_text("".join(f"{entry}\n" for entry in dict.fromkeys(entries)))
        options = ["-Xshare:dump", f"-XX:SharedClassListFile={list_path}", f"-XX:SharedArchiveFile={archive_path}"]
        subprocess.run(["java", *options, "-cp", installation.class_path], check=True, stdout=subprocess.DEVNULL)
        archive_path.rename(installation.class_archive_path)
