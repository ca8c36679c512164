package tandemkv

import "context"

// Notification is one event of a subscription. After NotificationSubscribed and NotificationGap,
// read the record.
type Notification struct {
	Kind    NotificationKind
	Key     string
	Index   uint64   // In the log of the key's shard.
	Changes []Change // For NotificationChanged.
}

// Change is one step of a write.
type Change struct {
	Kind    ChangeKind
	Field   string
	Value   []byte
	Integer int64
	Score   float64
}

// Subscription delivers the committed changes of a record, in order.
type Subscription struct {
	notifications chan Notification
	ended         chan struct{}
	cancel        context.CancelFunc
	err           error
}

// SubscribeKey starts a subscription, which lasts until its Close or the end of ctx.
func (client *Client) SubscribeKey(ctx context.Context, key string) *Subscription {
	link := client.link
	link.mutex.Lock()
	client.lastSubscriptionID++
	id := client.lastSubscriptionID
	link.appendCommand(commandSubscribe, 0, id, nil, []byte(key))
	link.submitAndUnlock()
	subscription := &Subscription{notifications: make(chan Notification), ended: make(chan struct{})}
	ownContext, cancel := context.WithCancel(ctx)
	subscription.cancel = cancel
	go func() {
		if subscription.err = subscription.forward(ownContext, link, id); subscription.err == nil {
			subscription.err = ctx.Err()
		}
		cancel()
		link.sendCommand(commandCloseSubscription, id, nil)
		close(subscription.ended)
		close(subscription.notifications)
	}()
	return subscription
}

// forward returns nil at the end of ctx.
func (subscription *Subscription) forward(ctx context.Context, link *connection, id uint64) error {
	for {
		call := link.startCall(commandTakeNotifications, id, nil, nil)
		if _, err := call.Wait(ctx); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		for _, notification := range call.result.notifications {
			select {
			case subscription.notifications <- notification:
			case <-ctx.Done():
				return nil
			case <-link.closed:
				return makeClosedError()
			}
		}
	}
}

// Notifications returns a channel that is closed when the subscription ends.
func (subscription *Subscription) Notifications() <-chan Notification {
	return subscription.notifications
}

// Err returns the reason why the subscription has ended. It is nil before that, and after Close.
func (subscription *Subscription) Err() error {
	select {
	case <-subscription.ended:
		return subscription.err
	default:
		return nil
	}
}

// Close ends the subscription.
func (subscription *Subscription) Close() {
	subscription.cancel()
	<-subscription.ended
}
