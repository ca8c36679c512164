package tandemkv;

import java.util.List;

/** An event of tandemkv/batch.h. Either reply or failure is null. */
record Event(int kind, long callId, long sessionId, String message, Reply reply,
    TandemKVException failure, List<Long> lostWrites, List<Notification> notifications) {}
