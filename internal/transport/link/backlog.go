package link

// CountBacklogBytes returns the bytes of the unacknowledged messages of class, which Send limits.
func (l *Link) CountBacklogBytes(class Class) int { return l.lanes[class].messages.BufferedBytes() }
