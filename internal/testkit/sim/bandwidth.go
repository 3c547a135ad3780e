package sim

import "time"

// maxLinkQueueDelay bounds the queue of a limited link. Later packets are dropped.
const maxLinkQueueDelay = 10 * time.Second

// LimitBandwidth makes the packets that match queue up, as on one connection per
// sender and receiver, until remove is called.
func (s *Simulation) LimitBandwidth(bytesPerSecond int, matches func(*Packet) bool) (remove func()) {
	busyUntil := map[[2]*Node]time.Duration{}
	return s.AddRule(func(p *Packet) {
		switch link := [2]*Node{p.From, p.To}; {
		case !matches(p):
		case busyUntil[link] > s.elapsed+maxLinkQueueDelay:
			p.CopyCount = 0
		default:
			busyUntil[link] = max(busyUntil[link], s.elapsed) + time.Duration(len(p.Frame))*time.Second/time.Duration(bytesPerSecond)
			p.Delay += busyUntil[link] - s.elapsed
		}
	})
}

func matchAll(*Packet) bool { return true }
