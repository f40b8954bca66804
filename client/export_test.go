package client

// ChainLife lets a test stand for the passing of an hour.
var ChainLife = &chainLife

// AmountBefore is what a shortfall is checked by.
var AmountBefore = (*Client).amountBefore
