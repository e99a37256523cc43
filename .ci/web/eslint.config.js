import js from '@eslint/js';

export default [js.configs.recommended, {
  languageOptions: { sourceType: 'script' },
  rules: {
    // A page's files are joined into one script, and tsc checks the names that they share.
    'no-undef': 'off',
    'no-unused-vars': ['error', { vars: 'local' }],
    eqeqeq: 'error',
    'no-var': 'error',
    'no-eval': 'error',
    'prefer-const': 'error',
    // Names must reach a page only as text.
    'no-restricted-properties': ['error', ...['innerHTML', 'outerHTML', 'insertAdjacentHTML', 'write'].map(property => ({ property }))],
  },
}];
