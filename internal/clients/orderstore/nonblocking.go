package orderstore

import (
	"context"
	"fmt"
	"slices"
	"sync"
)

// A command that may wait for the disk or for a lock runs in its own goroutine, so that its caller can give up.
// The commands of a new trade need neither, apart from the commit, and run in their callers' goroutines.

// tryUseDatabase returns the database with its usage lock held, or nil unless this process has it open and working.
func (s *Store) tryUseDatabase() *database {
	attempt := s.getAttempt()
	if attempt == nil || !attempt.isDone() {
		return nil
	}
	local, isLocal := attempt.backend.(*server)
	if !isLocal || !local.usage.TryRLock() {
		return nil
	}
	if local.isClosed.Load() || local.committer.checkProgress() != nil {
		local.usage.RUnlock()
		return nil
	}
	return local.database
}

// excludesKeys reports that none of keys is bound.
func (s *Store) excludesKeys(keys ...string) bool {
	d := s.tryUseDatabase()
	if d == nil {
		return false
	}
	defer d.usage.RUnlock()
	return !slices.ContainsFunc(keys, func(key string) bool { return !d.filter.excludesKey(encodeIdempotencyKey(key)) })
}

// executeWrite is executeCommand for commandSaveOrder and commandBindKey.
func (s *Store) executeWrite(ctx context.Context, command *Command) ([]Record, error) {
	var group *writeGroup
	if ctx.Err() == nil {
		group = s.tryStartWrite(command)
	}
	if group == nil {
		return s.executeCommand(ctx, new(*command))
	}
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, context.Cause(ctx))
	case <-group.done:
	}
	if group.err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, group.err)
	}
	return []Record{command.Record}, nil
}

// tryStartWrite returns nil if command needs a read, or a lock that is held.
func (s *Store) tryStartWrite(command *Command) (group *writeGroup) {
	d := s.tryUseDatabase()
	if d == nil {
		return nil
	}
	locks, entries := append(make([]sync.Locker, 0, 3), d.usage.RLocker()), make([]entry, 0, 3)
	tryLock := func(lock *sync.Mutex) bool {
		isLocked := lock.TryLock()
		if isLocked {
			locks = append(locks, lock)
		}
		return isLocked
	}
	canStart := tryLock(d.getOrderLock(command.Record.OrderID))
	if command.Kind == commandBindKey {
		key := encodeIdempotencyKey(command.Key)
		canStart = canStart && tryLock(d.getKeyLock(key)) && d.isNewBinding(key, command)
		entries = append(entries, entry{key, encodeBindings(command.Record)})
	}
	if canStart {
		return d.committer.addEntries(d.db, d.prepareEntries(entries, &command.Record), locks...)
	}
	for _, lock := range locks {
		lock.Unlock()
	}
	return nil
}

// isNewBinding reports that command expects its key, its paddings and its order to be unused, and that they are.
func (d *database) isNewBinding(key []byte, command *Command) bool {
	noOrderID := getLastOrderID(nil)
	return command.OrderID == noOrderID && d.filter.excludesKey(key) && d.filter.excludesKey(encodeOrderKey(command.Record.OrderID, suffixRequest)) &&
		!slices.ContainsFunc(command.Paddings, func(padding KeyState) bool {
			return padding.LastOrderID != noOrderID || !d.filter.excludesKey(encodeIdempotencyKey(padding.Key))
		})
}
