package tandemkv;

import java.util.List;

/**
 * One event of a subscription. After SUBSCRIBED and GAP, read the record. index is in the log of
 * the key's shard.
 */
public record Notification(NotificationKind kind, byte[] key, long index, List<Change> changes) {}
