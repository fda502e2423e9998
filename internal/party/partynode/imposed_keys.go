package partynode

import (
	"context"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/proof"
)

const membershipPollInterval = time.Second

// watchAdminKey raises an alarm for each key that a quorum imposes on this node's party. It returns when ctx ends.
func (partyNode *Node) watchAdminKey(ctx context.Context) error {
	runtime := partyNode.runtime
	var checked *proof.MembershipHistory
	for {
		if history := partyNode.Ledger.Membership(); history != checked {
			checked = history
			ownName := history.ListPartyNames().GetName(runtime.Self.Party)
			for _, key := range history.ListImposedKeys() {
				if key.Party == ownName {
					partyNode.raiseImposedKeyAlarm(key)
				}
			}
		}
		if err := notify.Sleep(ctx, membershipPollInterval); err != nil {
			return err
		}
	}
}

func (partyNode *Node) raiseImposedKeyAlarm(key proof.ImposedKey) {
	err := partyNode.runtime.Alarms.Raise(alarmstore.Alarm{
		Kind: alarmstore.KindImposedKey, Subject: fmt.Sprintf("party %s at height %d", key.Party, key.Height), Height: key.Height,
		Message: fmt.Sprintf("A quorum set the administration key of party %s to %s without the approval of the previous key. Its holder can write in the party's name.",
			key.Party, key.AdminKey),
	}, nil)
	if err != nil {
		partyNode.runtime.Logger.Error("store an alarm", "error", err)
	}
}
