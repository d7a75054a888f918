# Sourced by the other scripts. Installs into .venv/ and .tools/ of the checkout only, and needs no root.

PROJECT_DIRECTORY=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
TOOLS_DIRECTORY=$PROJECT_DIRECTORY/.tools
DEBIAN_ROOT=$TOOLS_DIRECTORY/debian
DEBIAN_LIBRARY_PATH=$(printf '%s:' "$DEBIAN_ROOT"{/usr,}"/lib/$(uname -m)-linux-gnu"{,/pulseaudio,/systemd})
DEBIAN_LIBRARY_PATH=${DEBIAN_LIBRARY_PATH%:}
export PATH=$PROJECT_DIRECTORY/.venv/bin:$TOOLS_DIRECTORY/bin:$PATH

require_uv() {
    if ! uv --version >/dev/null 2>&1; then
        echo "Installing uv into $TOOLS_DIRECTORY" >&2
        # Debian ships the venv and pip modules as separate packages, and either one is enough.
        if python3 -m venv "$TOOLS_DIRECTORY/uv" >/dev/null 2>&1; then
            "$TOOLS_DIRECTORY/uv/bin/pip" install --quiet --disable-pip-version-check uv >&2
        else
            python3 -m pip install --quiet --upgrade --target "$TOOLS_DIRECTORY/uv" uv >&2
        fi
        write_launcher uv "$TOOLS_DIRECTORY/uv/bin/uv"
    fi
}

# Usage: sync_environment [UV_SYNC_OPTION]...
# Creates or updates .venv from uv.lock, and keeps packages of other dependency groups.
sync_environment() {
    require_uv
    UV_PROJECT_ENVIRONMENT=$PROJECT_DIRECTORY/.venv \
        uv sync --project "$PROJECT_DIRECTORY" --quiet --frozen --inexact "$@" >&2
}

# Usage: require_tool COMMAND "DEBIAN_PACKAGE..." [CONDA_FORGE_PACKAGE]
# Puts COMMAND on PATH: the installed one, else Debian's, else conda-forge's. COMMAND must accept --version.
require_tool() {
    local command=$1 debian_packages=$2 conda_package=${3:-}
    "$command" --version >/dev/null 2>&1 && return
    echo "Installing $command into $TOOLS_DIRECTORY" >&2
    install_from_debian "$command" "$debian_packages" >&2 && "$command" --version >/dev/null && return
    install_from_conda "$command" "$conda_package" >&2 && "$command" --version >/dev/null && return
    rm -f "$TOOLS_DIRECTORY/bin/$command"
    echo "Cannot obtain $command. Install it on PATH (Debian: apt-get install $debian_packages)." >&2
    return 1
}

# Provides Chromium, and what it and Playwright lack on a minimal system. Call it after sync_environment.
require_browser() {
    require_tool chromium "chromium chromium-common"
    if ! playwright --version >/dev/null 2>&1; then # Its Node.js links to libatomic.
        export PLAYWRIGHT_NODEJS_PATH=$TOOLS_DIRECTORY/bin/playwright-node
        write_launcher playwright-node "$PROJECT_DIRECTORY"/.venv/lib/*/site-packages/playwright/driver/node "$DEBIAN_LIBRARY_PATH"
        playwright --version >/dev/null 2>&1 || unpack_debian_packages libatomic1 >&2 || playwright --version
    fi
    if [[ ! -e ${FONTCONFIG_FILE:-/etc/fonts/fonts.conf} && -d $DEBIAN_ROOT/usr/share/fonts ]]; then
        export FONTCONFIG_FILE=$DEBIAN_ROOT/fonts.conf # Chromium aborts if it finds no font.
        echo '<fontconfig><dir prefix="relative">usr/share/fonts</dir></fontconfig>' >"$FONTCONFIG_FILE"
    fi
}

# Copies a Kafka broker's jars from Maven Central into .tools/kafka. Without Java and Maven, the Kafka tests are skipped,
# except in CI.
provide_kafka() {
    local project=$PROJECT_DIRECTORY/scripts/kafka/pom.xml directory=$TOOLS_DIRECTORY/kafka
    if [[ -n ${KAFKA_CLASSPATH:-} ]] || cmp -s "$project" "$directory/pom.xml"; then
        return
    fi
    echo "Installing Kafka into $directory" >&2
    rm -rf "$directory"
    if mvn --quiet --batch-mode --file "$project" "-Dmaven.repo.local=$TOOLS_DIRECTORY/maven" \
        dependency:copy-dependencies "-DoutputDirectory=$directory" >&2; then
        cp "$project" "$directory"
    else
        rm -rf "$directory"
        echo "Cannot obtain Kafka. Install Java 17 and Maven (Debian: apt-get install maven)." >&2
    fi
}

# Builds the minor versions of etcd that follow Debian's 3.4 from the Go module proxy, each into .tools/etcd/VERSION.
# Sets ETCD_EXECUTABLES, oldest first. Without Go, the tests of other versions are skipped, except in CI.
provide_etcd_versions() {
    local version executables builds=()
    executables=$(command -v etcd)
    for version in 3.5.36 3.6.18 3.7.5; do
        executables+=:$TOOLS_DIRECTORY/etcd/$version/etcd
        [[ -x $TOOLS_DIRECTORY/etcd/$version/etcd ]] || { build_etcd "$version" >&2 & builds+=($!); }
    done
    for version in "${builds[@]}"; do
        wait "$version" || executables=
    done
    if [[ -n $executables ]]; then
        export ETCD_EXECUTABLES=$executables
    else
        echo "Cannot build etcd 3.5 to 3.7, so their tests are skipped. Install Go 1.26 or later." >&2
        [[ -z ${CI:-} ]]
    fi
}

# Usage: build_etcd VERSION
# `go install` refuses etcd's `replace` directives, so an empty module requires it.
build_etcd() (
    local directory=$TOOLS_DIRECTORY/etcd/$1 package=go.etcd.io/etcd/server/v3
    command -v go >/dev/null || return
    echo "Building etcd $1 in $directory"
    rm -rf "$directory" && mkdir -p "$directory" && cd "$directory" || return
    { go mod init etcd && go get "$package@v$1" && CGO_ENABLED=0 go build -o etcd "$package"; } >build.log 2>&1 ||
        { tail build.log; return 1; }
)

# Unpacks the packages, and those of their dependencies that are not installed, using private package lists.
unpack_debian_packages() {
    local packages=$1 state=$TOOLS_DIRECTORY/apt archive
    command -v apt-get >/dev/null || return
    local options=(-qq -o "Dir::State::Lists=$state/lists" -o "Dir::Cache=$state/cache" -o Debug::NoLocking=true
        -o "APT::Sandbox::User=$(id -un)")
    rm -rf "$state/downloads"
    mkdir -p "$state/lists/partial" "$state/cache/archives/partial" "$state/downloads" "$DEBIAN_ROOT"
    apt-get "${options[@]}" update || return
    # shellcheck disable=SC2086
    packages+=" $(apt-get "${options[@]}" install --simulate --no-install-recommends $packages | awk '/^Inst / {print $2}')"
    # shellcheck disable=SC2086
    (cd "$state/downloads" && apt-get "${options[@]}" download $packages) || return
    for archive in "$state"/downloads/*.deb; do
        dpkg -x "$archive" "$DEBIAN_ROOT" || return
    done
}

install_from_debian() {
    local command=$1 executable
    unpack_debian_packages "$2" || return
    # Where both exist, the one in usr/bin is a script with absolute paths.
    for executable in "$DEBIAN_ROOT/usr/lib/$command/$command" "$DEBIAN_ROOT"/{usr/bin,usr/sbin,bin,sbin}/"$command"; do
        if [[ -x $executable ]]; then
            write_launcher "$command" "$executable" "$DEBIAN_LIBRARY_PATH"
            return
        fi
    done
    return 1
}

install_from_conda() {
    local command=$1 package=$2 prefix=$TOOLS_DIRECTORY/conda/$2 installer
    [[ -n $package ]] && installer=$(command -v micromamba || command -v mamba || command -v conda) || return
    [[ -x $prefix/bin/$command ]] ||
        "$installer" create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "$package" || return
    write_launcher "$command" "$prefix/bin/$command"
}

# Usage: write_launcher COMMAND EXECUTABLE [LIBRARY_PATH]
write_launcher() {
    local launcher=$TOOLS_DIRECTORY/bin/$1
    mkdir -p "$TOOLS_DIRECTORY/bin"
    {
        echo "#!$BASH"
        [[ -z ${3:-} ]] || printf 'export LD_LIBRARY_PATH=%q${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}\n' "$3"
        printf 'exec %q "$@"\n' "$2"
    } >"$launcher"
    chmod +x "$launcher"
    hash -r
}
