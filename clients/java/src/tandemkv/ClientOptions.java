package tandemkv;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Configures a client. The callbacks run one at a time on a thread of their own, and may use the
 * client. If one throws, its report goes to standard error.
 */
public final class ClientOptions {
  /** Gets the request numbers of causal writes that a failover has lost. */
  public interface LossCallback {
    void handleLoss(long sessionId, List<Long> requestNumbers);
  }

  /** Gets the outcome of an indeterminate request. Either reply or failure is null. */
  public interface ResolutionCallback {
    void handleResolution(long sessionId, Reply reply, TandemKVException failure);
  }

  final Encoder encodedOptions = new Encoder();
  private LossCallback onLostWrites;
  private ResolutionCallback onResolved;
  private Consumer<String> onWarning;

  /** Sets the timeout of a request, which includes every wait. The default is 2 s. */
  public ClientOptions setDefaultTimeout(Duration timeout) {
    return addOption(Option.TIMEOUT_MS, Encoder.toMilliseconds(timeout));
  }

  /** Makes further requests fail with {@link ErrorCode#OVERLOADED}. */
  public ClientOptions setMaxPendingRequestCount(int count) {
    return addOption(Option.MAX_PENDING_REQUEST_COUNT, count);
  }

  /** Names the directory with this client's certificate and key, for TLS. */
  public ClientOptions setCredentialsDirectory(Path directory) {
    encodedOptions.writeOption(
        Option.CREDENTIALS_DIRECTORY, 0, Encoder.encodeText(directory.toString()));
    return this;
  }

  /** Sets the longest wait of a request for its batch. */
  public ClientOptions setBatchInterval(Duration interval) {
    return addOption(Option.BATCH_INTERVAL_US, Encoder.toMicroseconds(interval));
  }

  /** Makes slower requests warnings. */
  public ClientOptions setSlowRequestThreshold(Duration threshold) {
    return addOption(Option.SLOW_REQUEST_THRESHOLD_US, Encoder.toMicroseconds(threshold));
  }

  /** Makes strong writes complete when they commit. */
  public ClientOptions skipWitnesses() {
    return addOption(Option.SKIP_WITNESSES, 0);
  }

  /** Makes nodes accept an operator's tool even at their limit on connections. */
  public ClientOptions useReservedConnections() {
    return addOption(Option.USE_RESERVED_CONNECTIONS, 0);
  }

  /** Without this callback, a loss is a warning. */
  public ClientOptions onLostWrites(LossCallback callback) {
    onLostWrites = Objects.requireNonNull(callback, "callback");
    return addOption(Option.REPORT_LOST_WRITES, 0);
  }

  public ClientOptions onResolved(ResolutionCallback callback) {
    onResolved = Objects.requireNonNull(callback, "callback");
    return addOption(Option.REPORT_RESOLUTIONS, 0);
  }

  /** The callback gets the lines that otherwise go to standard error. */
  public ClientOptions onWarning(Consumer<String> callback) {
    onWarning = Objects.requireNonNull(callback, "callback");
    return addOption(Option.REPORT_WARNINGS, 0);
  }

  /** Later changes of the options do not affect the result. */
  Consumer<Event> makeReportHandler() {
    LossCallback lossCallback = onLostWrites;
    ResolutionCallback resolutionCallback = onResolved;
    Consumer<String> warningCallback = onWarning;
    return report -> {
      if (report.kind() == EventKind.LOST_WRITES) {
        lossCallback.handleLoss(report.sessionId(), report.lostWrites());
      } else if (report.kind() == EventKind.RESOLVED) {
        resolutionCallback.handleResolution(report.sessionId(), report.reply(), report.failure());
      } else {
        warningCallback.accept(report.message());
      }
    };
  }

  private ClientOptions addOption(int kind, long integer) {
    encodedOptions.writeOption(kind, integer, Encoder.EMPTY);
    return this;
  }
}
