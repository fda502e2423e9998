#!/usr/bin/env node
import { readFileSync } from 'node:fs';
import { VerificationError, Verifier } from './verifier.mjs';

/** A JSON.stringify replacer that writes a BigInt as a number, or as a string if a number would round it. */
function replaceBigInt(_name, value) {
  if (typeof value !== 'bigint') return value;
  return Number.isSafeInteger(Number(value)) ? Number(value) : String(value);
}

/** Verifies one document and returns the exit code. */
function runCommand(commandArguments) {
  const [genesisPath, documentPath, flag, statementPath] = commandArguments;
  if (commandArguments.length !== (flag === '--trusted-statement' ? 4 : 2)) {
    console.error('usage: node cli.mjs GENESIS_FILE DOCUMENT_FILE [--trusted-statement FILE]');
    return 2;
  }
  let currentPath = genesisPath;
  let isTrustLoaded = false;
  try {
    const verifier = new Verifier(readFileSync(genesisPath));
    if (flag) {
      currentPath = statementPath;
      verifier.pinStatement(readFileSync(statementPath));
    }
    [currentPath, isTrustLoaded] = [documentPath, true];
    console.log(JSON.stringify(verifier.verifyDocument(readFileSync(documentPath)), replaceBigInt, 2));
    return 0;
  } catch (error) {
    console.error(`${currentPath}: ${error.message}`);
    return isTrustLoaded && error instanceof VerificationError ? 1 : 2;
  }
}

process.exitCode = runCommand(process.argv.slice(2));
