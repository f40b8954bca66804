package demo_test

import (
	"context"
	"testing"

	"quayside.example/ledgerwatch/next/internal/lab/demo"
	"quayside.example/ledgerwatch/next/internal/lab/labtest"
)

func TestDemo(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*labtest.Patience)
	defer cancel()
	if err := demo.Run(ctx, labtest.Dir(t), t.Output()); err != nil {
		t.Fatal(err)
	}
}
