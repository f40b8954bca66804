package share

// A Claim is some of the bytes that a connection holds. It is the only way to hold any, and it does its own counting.
// So a claim that found no room has nothing to give back, and nobody can give back another's bytes. It is safe for concurrent use.
type Claim struct {
	_    noCopy // a copy would give the same bytes back again
	conn *Conn

	// The connection's lock guards these.
	bytes       int64
	settlements int // the connection's, when bytes was last right
}

// noCopy makes `go vet` report a copy.
type noCopy struct{}

func (*noCopy) Lock()   {}
func (*noCopy) Unlock() {}

// Claim returns an empty claim.
func (c *Conn) Claim() Claim { return Claim{conn: c} }

// Hold claims bytes until release is called, and reports whether there was room.
func (c *Conn) Hold(bytes int) (release func(), hasRoom bool) {
	claim := c.Claim()
	return claim.Release, claim.Grow(bytes)
}

// Bytes returns how many the claim holds.
func (c *Claim) Bytes() int {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	return int(c.held())
}

// held forgets any bytes that closing the connection has given back. The connection's lock is held.
func (c *Claim) held() int64 {
	if c.settlements != c.conn.settlements {
		c.bytes, c.settlements = 0, c.conn.settlements
	}
	return c.bytes
}

// set changes what the claim holds. The connection's lock is held.
func (c *Claim) set(bytes int64) {
	c.conn.add(bytes - c.held())
	c.bytes = bytes
}

// Grow claims more bytes, and reports whether there was room. If not, the claim is unchanged.
func (c *Claim) Grow(bytes int) bool {
	hasRoom := c.growOrEvict(bytes)
	if !hasRoom {
		c.conn.pool.refused.Add(1)
	}
	return hasRoom
}

func (c *Claim) growOrEvict(bytes int) bool {
	for bytes > 0 && !c.grow(int64(bytes)) {
		stalled := c.conn.pool.removeStalled(c.conn)
		if stalled == nil {
			return false
		}
		c.conn.pool.evict(stalled)
	}
	return true
}

func (c *Claim) grow(bytes int64) bool {
	conn := c.conn
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if conn.held.Load() == 0 {
		conn.touch()
	}
	before := c.held()
	c.set(before + bytes)
	if conn.held.Load() > assured && conn.caller.held.Load() > conn.pool.freeFor(conn) {
		c.set(before)
		return false
	}
	return true
}

// Resize makes the claim hold so many bytes, and reports whether there was room. If not, the claim is unchanged.
func (c *Claim) Resize(bytes int) bool { return c.Grow(bytes - c.Trim(bytes)) }

// Trim gives back all but so many bytes, and returns how many the claim still holds.
func (c *Claim) Trim(most int) int {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if kept := int64(max(most, 0)); kept < c.held() {
		c.set(kept)
	}
	return int(c.bytes)
}

// Release gives back all that the claim holds.
func (c *Claim) Release() { c.Trim(0) }

// Absorb takes over the bytes of another claim of the same connection.
func (c *Claim) Absorb(other *Claim) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.bytes, other.bytes = c.held()+other.held(), 0
}
