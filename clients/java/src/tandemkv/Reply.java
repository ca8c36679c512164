package tandemkv;

import java.util.List;

/**
 * The answer to a successful request, with one result per operation. If isRepeat, the results are
 * those of an earlier request with the idempotency key.
 */
public record Reply(
    long requestNumber, List<Result> results, boolean usedFastPath, boolean isRepeat) {}
