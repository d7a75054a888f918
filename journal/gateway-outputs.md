# A gateway's result stream, archive and Kafka output

## Detailed rules at 5b4ba9f

The manual stated these until it was reduced to what a user can rely on.

### Result stream

The stream uses Server-Sent Events:

`missing` gives the uncovered sources by descending value, each with a reason. A `gap` precedes the next result
after windows that this gateway lacks. A result that an earlier release archived has no `commit_epoch`, which then equals `epoch`.

An `id` is the window's end, so it is valid on every gateway. To resume, send it as `Last-Event-ID`, or give a time
as `?since=`. The gateway replays from its archive and from memory, which holds each output's last 3,600 results, up to
64 MiB, until 10 minutes after its last reader left. For a connected reader that is behind, it holds eight times as much.
If the archive fails or takes over 5 s, the stream continues from memory.
A reader that accepts no data for 30 s is disconnected. A running gateway needs no placer for a new stream; one that has no source
list answers 503.

### Archive

The command works whether or not the gateway runs, also on a full or read-only disk. `/results` takes the same options, as in `?coverage_below=1`.

| Option | Effect |
|---|---|
| `--since`, `--until` | Unix milliseconds, or ISO 8601 with an offset (in a URL, `+` is `%2B`) |
| `--coverage-below 1` | Only lower coverage. A late result counts as 0, as does an absent one past its deadline. The command takes that from the archive, and assumes at least 10 s if a version before 0.2.2 wrote the newest result |
| `--limit` | Caps the count |
| `--json` | JSON lines. With `--coverage-below`, absent windows are entries with `"gap": true` |

A result is streamed and written to Kafka once it is archived. If the disk fails or stalls for 1 s, results go out with
`"archived": false`, and up to 256 MiB wait in memory. Each gateway archives only what it received while it ran, in one SQLite
file of format version 1.

- A failed write is logged, counted and retried each second. A stop that leaves results unwritten, here or in Kafka, exits 1.
- A deleted archive is created again. A damaged one is left unchanged: move its directory's files away.
- Only a wrong path, permission or format version prevents a start.

### Output

Each result is a JSON message with the key `PIPELINE/OUTPUT`. Up to 256 MiB wait for the brokers, and a wait of 5 s is
logged and counted. A restarted gateway omits the windows that the topic has, which needs the Read permission and the partitions
of all its outputs. Before it reads the topic, it waits for its predecessor's writes: 2 s, up to 20 s more while an in-sync replica does not
answer, and up to 120 s more while the host retransmits a closed connection's data to a leader. A request that a proxy, or another
host, delays for longer can repeat a window. Two gateways each write every window, so deduplicate by `window_start_ms`.

`transactional_id = "north-1"` in `[kafka]` replaces those waits. The gateway then writes in transactions, and fences its predecessor, so
a `read_committed` consumer gets each of its windows once, however late a request arrives. The id must be unique to the gateway, stay the same
across restarts, and have the Write permission as the prefix `ID/`. The costs:

- Results are written up to 0.1 s later.
- After a kill during a transaction, a `read_uncommitted` consumer, which is Java's default, gets those windows twice.
- That transaction also hides other gateways' later results from `read_committed` consumers until the restart, or for up to 15 s.

A restarted gateway also writes up to 128 MiB of archived results that the topic lacks: those after each output's last message, if
that is under an hour old, or else after the topic's last one. A file `kafka-*.json` in the archive's directory records a backlog,
which is then written whatever its age.

### Reloading

SIGHUP makes a gateway read its file and its certificates again, and log `reloaded the configuration`. If anything is invalid, it logs
the error, counts it in `errors_total{adapter="reload"}`, and changes nothing. It names any other changed key, which needs a restart.

| Key | Effect |
|---|---|
| `token_digests`, `token_names`, `placer_keys` | At once. The result streams of a removed token end. With `follows_placer_tokens`, the placers still overrule the file. |
| `token`, `tls` | For new connections. Adding or removing `[tls]`, or the token's gateway role, is an error. |
| `archive` | The queued results go to the new archive. A result that was being written can be in both. |
| `kafka.outputs`, `webhooks` | A topic or URL that stays keeps its queue, and a URL that replaces another inherits it. A new URL gets each alarm's last change. A removed topic has 15 s to write its queue. |
| `kafka.properties`, `kafka.registry_properties`, or a file that they name | Every Kafka client is replaced. Inputs replay the open windows, and results wait for about 3 s. |
| `pmus`, `kafka.inputs` | An unchanged entry keeps its connection. A device's entry must also keep its position. |
