#!/usr/bin/env node
import { readFileSync } from 'node:fs';
import { VerificationError, Verifier } from './verifier.mjs';

/** A JSON.stringify replacer that writes a BigInt as a number, or as a string if a number would round it. */
function replaceBigInt(_name, value) {
  if (typeof value !== 'bigint') return value;
  return Number.isSafeInteger(Number(value)) ? Number(value) : String(value);
}

/** Verifies one document and returns the exit code. */
function runCommand(paths) {
  if (paths.length !== 2) {
    console.error('usage: node cli.mjs GENESIS_FILE DOCUMENT_FILE');
    return 2;
  }
  let verifier;
  try {
    verifier = new Verifier(readFileSync(paths[0]));
    console.log(JSON.stringify(verifier.verifyDocument(readFileSync(paths[1])), replaceBigInt, 2));
    return 0;
  } catch (error) {
    console.error(`${verifier ? paths[1] : paths[0]}: ${error.message}`);
    return verifier && error instanceof VerificationError ? 1 : 2;
  }
}

process.exitCode = runCommand(process.argv.slice(2));
