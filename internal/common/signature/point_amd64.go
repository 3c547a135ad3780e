package signature

// pointVector is one curve point per lane, in extended coordinates.
type pointVector struct{ x, y, z, t elementVector }

// vectorScratch has no pointers, so that the allocator aligns it to cache lines.
type vectorScratch struct {
	point, addend                         pointVector
	first, second, numerator, denominator elementVector
	chain                                 [len(powerChain)]elementVector
	selections                            [maxStepCount + prefetchDistance]selection
}

// workspace holds one goroutine's temporary values.
type workspace struct {
	*backend
	*vectorScratch
	// sums has the results of appendSums, and blockPoints the block that buildTables is computing.
	sums, blockPoints []pointVector
	// secretEntries is nil unless the scalars are secret. See selectSecretEntries.
	secretEntries []combEntry
}

func newWorkspace(b *backend) *workspace {
	return &workspace{backend: b, vectorScratch: new(vectorScratch)}
}

func (b *backend) addPoint(p, q *pointVector) { b.addPoints(p, p, q, &b.twoD) }

// decodePoints decodes one encoding per lane and returns the lanes that are on the
// curve. As ZIP-215 requires, it accepts y >= p, and x = 0 with the sign bit set.
func (w *workspace) decodePoints(p *pointVector, encodings []uint256) (isOnCurve [maxLaneCount]bool) {
	*p = w.identity
	for lane, encoded := range encodings {
		w.setLane(&p.y, lane, encoded)
	}
	// x^2 = u / v with u = y^2 - 1 and v = d*y^2 + 1.
	u, v := &w.numerator, &w.denominator
	w.multiplyElements(u, &p.y, &p.y)
	w.multiplyElements(v, u, &w.d)
	w.subtractElements(u, u, &w.one)
	w.addElements(v, v, &w.one)

	// If u / v is a square, x = u * (u*v)^((p-5)/8) satisfies v*x^2 = u or -u.
	w.multiplyElements(&p.x, u, v)
	w.raisePower(&p.x)
	w.multiplyElements(&p.x, &p.x, u)
	w.multiplyElements(v, v, &p.x)
	w.multiplyElements(v, v, &p.x)
	w.subtractElements(&w.first, v, u)
	w.addElements(&w.second, v, u)
	w.multiplyElements(&p.t, &p.x, &w.sqrtMinusOne)
	for lane := range encodings {
		isRotated := w.isZeroLane(&w.second, lane)
		isOnCurve[lane] = isRotated || w.isZeroLane(&w.first, lane)
		if isRotated {
			w.copyLane(&p.x, lane, &p.t, lane)
		}
	}
	w.subtractElements(&p.t, &w.zero, &p.x)
	for lane, encoded := range encodings {
		if w.getLane(&p.x, lane)[0]&1 != encoded[3]/signBit {
			w.copyLane(&p.x, lane, &p.t, lane)
		}
	}
	w.multiplyElements(&p.t, &p.x, &p.y)
	return isOnCurve
}

// encodePoint returns the canonical encoding of one lane of a normalized p, in constant time.
func (b *backend) encodePoint(p *pointVector, lane int) uint256 {
	encoded := b.getLane(&p.y, lane)
	encoded[3] |= b.getLane(&p.x, lane)[0] * signBit
	return encoded
}

// normalizePoints makes x and y affine with one inversion, after which z and t are
// meaningless. A point off the curve can have z = 0, which would zero its lane in all points.
func (w *workspace) normalizePoints(points []pointVector) {
	product := &w.first
	*product = w.one
	for index := range points {
		points[index].t = *product
		w.multiplyElements(product, product, &points[index].z)
	}
	w.invertElement(product)
	for index := len(points) - 1; index >= 0; index-- {
		p := &points[index]
		w.multiplyElements(&p.t, &p.t, product)
		w.multiplyElements(product, product, &p.z)
		w.multiplyElements(&p.x, &p.x, &p.t)
		w.multiplyElements(&p.y, &p.y, &p.t)
	}
}

// foldLanes adds to each of the first width lanes of p the lanes below usedCount that
// are congruent to it modulo width, a power of two. All lanes stay on the curve.
func (w *workspace) foldLanes(p *pointVector, width, usedCount int) {
	for half := w.laneCount / 2; half >= width; half /= 2 {
		if half >= usedCount {
			continue
		}
		w.addend = w.identity
		for lane := range half {
			w.copyLane(&w.addend.x, lane, &p.x, lane+half)
			w.copyLane(&w.addend.y, lane, &p.y, lane+half)
			w.copyLane(&w.addend.z, lane, &p.z, lane+half)
			w.copyLane(&w.addend.t, lane, &p.t, lane+half)
		}
		w.addPoint(p, &w.addend)
	}
}
