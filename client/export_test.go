package client

// ChainLife lets a test stand for the passing of an hour.
var ChainLife = &chainLife
