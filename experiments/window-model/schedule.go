package main

const stepCount = 90

func (m *model) drawDescendant(b block, maxDistance int) block {
	for range 1 + m.random.IntN(maxDistance) {
		if b.getHeight() < maxHeight {
			b = 2*b + block(m.random.IntN(2))
		}
	}
	return b
}

func (m *model) drawRecent(locks []lock) lock {
	return locks[len(locks)-1-m.random.IntN(min(len(locks), 1+m.random.IntN(4)))]
}

// drawProposal returns a block near those that r has.
func (m *model) drawProposal(r *replica) block {
	base := [...]block{r.committed, r.tip, r.lock.tip, r.tip}[m.random.IntN(4)]
	if base == 0 {
		base = r.committed
	}
	b := m.drawDescendant(base, 1+m.random.IntN(m.windowSize))
	if kind := m.random.IntN(8); kind == 0 && base != r.committed {
		b = base
	} else if kind == 1 && m.nonceBlock != 0 {
		b = m.nonceBlock
	}
	return b
}

// forgetReport makes replica 0 report in view 1, lose its disk, and recover in view 0. Random steps almost never do that.
func (m *model) forgetReport() {
	m.enterView(&m.replicas[0], 1)
	m.sendReport(0)
	m.wipeReplica(0, 2)
	for index := 1; index < 3; index++ {
		m.prepareBlock(index, 2)
	}
	for index := 1; index < 3; index++ {
		m.acceptLock(index, m.locks[0])
	}
	m.commitBlock(0, m.certificates[0])
}

// runSchedule takes up to stepCount random steps, and stops at a fork.
func (m *model) runSchedule() {
	random := m.random
	for index := range m.replicas {
		m.replicas[index] = replica{committed: genesis, synced: genesis, startView: -1}
	}
	if random.IntN(4) == 0 {
		m.forgetReport()
	}
	restartWeight, wipeWeight, commitWeight := random.IntN(3)*3, random.IntN(2)*4, 4+random.IntN(16)
	for step := 0; step < stepCount && !m.isForked; step++ {
		targets, first := [...]uint8{3, 5, 6, 3, 5, 6, 7, 1, 2, 4}[random.IntN(10)], random.IntN(3)
		forEachTarget := func(action func(index int)) {
			for index := range m.replicas {
				if targets>>index&1 == 1 {
					action(index)
				}
			}
		}
		r := &m.replicas[first]
		switch choice := random.IntN(70 + commitWeight + restartWeight + wipeWeight); {
		case choice < 34:
			b := m.drawProposal(r)
			forEachTarget(func(index int) { m.prepareBlock(index, b) })
		case choice < 58:
			if len(m.locks) > 0 {
				l := m.drawRecent(m.locks)
				forEachTarget(func(index int) { m.acceptLock(index, l) })
			}
		case choice < 64:
			view := min(r.view+random.IntN(2), viewCount-1)
			forEachTarget(func(index int) { m.enterView(&m.replicas[index], view); m.sendReport(index) })
		case choice < 70:
			forEachTarget(m.sendReport)
		case choice < 70+commitWeight:
			if len(m.certificates) > 0 {
				certified := m.drawRecent(m.certificates)
				forEachTarget(func(index int) { m.commitBlock(index, certified) })
			}
		case choice < 70+commitWeight+restartWeight:
			forEachTarget(m.restartReplica)
		case m.nonceBlock == 0:
			other := &m.replicas[(first+1)%3]
			if b := m.drawDescendant(max(other.committed, other.tip), 1); !m.isUsed[b] && b != genesis {
				m.wipeReplica(first, b)
			}
		}
	}
}
