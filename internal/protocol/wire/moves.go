package wire

// KeptMoves is how far an operator may lag and still see every Move.
const KeptMoves = 256
